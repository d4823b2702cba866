# lang-16. Any local user could shut the application out of the proxy

**How it showed.** With 4,096 connections that gave no password, the application's own were closed.

**Cause.** A connection took its place in the limit before its handshake.

**Fix.** It takes one only after it has given the password. Up to 4,096 others wait apart, and a new one closes the oldest (`Serve`, in `store/postgres/proxy/proxy.go`).

**Tests.** `TestConnectionsWithNoPasswordDoNotShutTheApplicationOut` (`internal/agent`).

**Cost.** Up to twice as many descriptors. A flood that opens 4,096 connections within one handshake still wins.
