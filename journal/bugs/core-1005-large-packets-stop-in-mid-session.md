# core-1005. If UDP stops passing large packets in mid-session, nobody moves to TCP

**Open.** Found by the outside search of the core. `TestADialerMovesToTCPWhenLargePacketsStopPassing` (`internal/transport`) shows it.

**How it showed.** With packets of over 1,000 bytes dropped, every transaction of 2 KB ended as *unknown* for the 45 s that were watched, and nothing was logged.

**Cause.** Any packet counts as being heard, and keepalives are small. So the session lives on while a large message is sent again in vain.

**Not yet tried.** End a session when one fragment goes unacknowledged for a few seconds while others arrive, and knock with full packets.
