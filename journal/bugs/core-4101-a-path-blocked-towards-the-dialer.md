# core-4101. If only an acceptor's large packets were lost, nobody moved to TCP

**Fixed.** The check of the fix of core-1005 found that it had missed this case.

**Cause.** A full knock got a small cookie, so the dialer began one handshake after another over UDP. It also knocked in full only if it had noticed the loss itself.

**Fix.** A cookie is padded to the size of its knock. A dialer also knocks in full once a listener has closed a session that was losing packets.

**Test.** `TestADialerMovesToTCPWhenOnlyTheListenersLargePacketsAreLost` (`internal/transport`).
