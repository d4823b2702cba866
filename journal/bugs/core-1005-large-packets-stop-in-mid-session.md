# core-1005. If UDP stops passing large packets in mid-session, nobody moves to TCP

**Fixed.** Found by the outside search of the core.

**How it showed.** With packets of over 1,000 bytes dropped, every transaction of 2 KB ended as *unknown* for the 45 s that were watched, and nothing was logged.

**Cause.** Any packet counts as being heard, and keepalives are small. So the session lived on while a large message was sent again in vain.

**Fix.** A session ends once the peer has missed twenty copies in a row of one segment, over at least 1.5 s. Its dialer then knocks with full packets. Age alone was rejected, since a peer that is behind in reading would lose its sessions.

**Tests.** `TestADialerMovesToTCPWhenLargePacketsStopPassing`, and those of `blocked_test.go` (`internal/transport`).

**Cost.** None.
