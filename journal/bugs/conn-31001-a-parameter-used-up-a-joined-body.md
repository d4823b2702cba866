# conn-31001. In Java, `getParameter` used up a joined call's body, and an empty upload committed

**Fixed.** The search of the clients and connectors at `aeb32630` found it.

**How it showed.** A servlet saved its request's body under a label from the query. An ordinary request saved 102 bytes, and the same request as a joined call committed an empty document.

**Cause.** `HeldRequest` parsed every multipart body for its parameters, and any form until its stream had been read. A container parses parts only for a servlet that is configured for them, and nothing once the stream has been asked for.

**Fix.** It came with [spec-27004](spec-27004-java-read-a-joined-form-differently.md)'s. The container is asked whether the servlet takes parts, and the calls of `getInputStream` and `getReader` are noted.

**Test.** `askingForAParameterLeavesTheBodyWhereTheContainerWould` (`HttpTest`).

**Cost.** None.
