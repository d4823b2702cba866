# record-9. Restarted agents took 13 s to connect

**How it showed.** Agents and acceptors had been restarted 16 times in 20 s, at idle priority on a machine with a load average of over 110. Handshakes with one acceptor timed out for 7 s, and a lookup took 6.0 s ([finding 20](../audit-findings.md#findings)). It was seen once, and ten later runs did not show it.

**Cause.** Both ends gave a handshake up 5 s after it began, even if it was advancing, and the next was no quicker. That gives the same log line, as do dead processes' handshakes (time-10) and the audit's own proxy. Which of the three it was in that run is not known. The two that are Keelwright's are fixed.

**Fix.** The 5 s count from the handshake's last step (`steppedAt`, in `transport/exchange.go`), and a handshake under way may outlast its cookie.

**Tests.** `TestAStarvedHandshakeIsNotBegunAgain`, `TestAStrangerWhoKeepsSendingAndNeverAdvancesLosesItsPlace` and `TestAStrangerCanProlongItsHandshakeOnlyOnce` (`internal/transport`).

**Cost.** A stranger who sends a whole hello at the last moment holds a place for 10 s and the time of its steps, and not 5 s. A handshake still takes six turns of a processor, so ends that run once in two seconds take up to 13 s. They cannot talk in P4's sense.
