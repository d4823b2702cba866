# join-36. A second `kwhttp.Install` on one server had no effect

**How it showed.** A server installed two services, one after the other. Every joined call to the second was refused, as one for another service.

**Cause.** It came with the fix of [join-27](join-27-in-front-of-the-http-handler.md). Each installation put itself in front as the server started, and the first did so last.

**Fix.** One that finds another in front adds its services to that one's.

**Tests.** `TestAnHTTPServerJoinsAServiceThatIsInstalledAfterAnother` (`verify/e2e/middleware`).
