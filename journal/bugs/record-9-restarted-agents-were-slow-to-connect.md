# record-9. Restarted agents took 13 s to connect

**Open.** It was seen once, its cause is not known, and no test shows it.

**How it showed.** Agents and acceptors had been restarted 16 times in 20 s, at idle priority on a machine with a load average of over 110. Handshakes with one acceptor timed out for 7 s, and a lookup took 6.0 s ([finding 20](../audit-findings.md#findings)).

**What has changed.** Three causes of slow connections are fixed: dead processes' handshakes (time-10), which give the same log line; slow dials (time-11); and probes that fill a starved acceptor's socket (time-1). None has been shown to be this one's.

**What failed.** Ten later runs of the audit did not show it, eight of them beside busy loops. All were before those fixes.

**Left to try.** Repeat `libraries-agents` with seed 2491370932 at idle priority on a saturated machine, and record `HandshakesShed` and the time that each step of a handshake waits for its goroutine. Both ends give a handshake up after 5 s even if it is advancing, which a starved machine could turn into a loop.
