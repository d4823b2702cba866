# record-9. Restarted agents took 13 s to connect

**Open.** It was seen once, and its cause is not known.

**How it showed.** Agents and acceptors had been restarted 16 times in 20 s, at idle priority on a machine with a load average of over 110. Handshakes with one acceptor timed out for 7 s, and a lookup took 6.0 s ([finding 20](../audit-findings.md#findings)).

**What has changed.** Three causes of slow connections are fixed: dead processes' handshakes (time-10), which give the same log line; slow dials (time-11); and probes that fill a starved acceptor's socket (time-1). None has been shown to be this one's.

**A lead.** The audit's proxy can cause the same log line. In [one run](../audit-findings.md#the-whole-audit-at-80f1a25) of `joined-restarts` on a starved machine, its search for senders kept services from connecting for over a minute.

**What failed.** Ten later runs of the audit did not show it, eight of them beside busy loops. All were before those fixes.

**Test.** `TestAStarvedHandshakeIsNotBegunAgain` (`internal/transport`), marked as expected to fail. In virtual time, each end runs only once in about two seconds. Both give a handshake up after 5 s even if it is advancing, so two in a hundred begin again, with the same log line, and the slowest takes 20 s.
That shows one way to these symptoms, and not that it was this one. With a turn every half second, all connect in 3.2 s.

**Left to try.** Count the 5 s from a handshake's last step. That would end the loop, though a machine so starved would still miss P4. Repeat `libraries-agents` with seed 2491370932 at idle priority on a saturated machine, and record `HandshakesShed` and the time that each step of a handshake waits for its goroutine.
