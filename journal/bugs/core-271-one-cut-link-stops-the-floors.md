# core-271. A service that cannot reach one acceptor of an odd group raises no floor

**Open.** No answer is wrong.

**How it shows.** The acceptors reach each other, so epochs close. The service reaches two of three, and works, but never prunes or settles. By reading, it is refused once it keeps 65,536 lists past the retention.

**Cause.** A floor hides the loss of a part, so [a process takes one only from a wide quorum](../a-mark-covers-commits.md#the-rule). In an odd group that is every member.

**Test.** `TestAServiceThatReachesOnlyAMajorityStillSettles` (`internal/protocol`) is expected to fail. Its control passes.

**What would fix it.** The members could tell each other which floors they hold back for each service. That needs a new message. To take a floor from a plain majority would let a loss go unnoticed.
