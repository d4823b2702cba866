# core-140. An acceptor that was resumed from a snapshot ignored a refusal, and locks stayed

**How it showed.** In the simulator's seed 7022001986, at d4bb46d6. One acceptor was away, one had restarted, and the third was resumed from a snapshot. A transaction kept its locks with a majority up. No outcome changed.

**Cause.** The snapshot was from before that acceptor opened its series. It opened the same one again, and named the other's new incarnation in it. The other had the first version, so it refused a commit in ballot 0
([core-47](core-47-an-old-disk-took-a-replaced-machines-commit.md)). The leader heeded such a refusal only from a member that it took to have restarted, and repeated its request without end.

**Fix.** It heeds one from any member, and begins a higher ballot (`acceptor/recover.go`). That is always safe, and the model already lets a ballot begin at any time.

**Tests.** `TestAResumedOpenerHeedsARefusalFromAMemberThatItTakesForUnrestarted` (`internal/protocol`), and the planted bug `refusal-from-the-unrestarted-is-ignored`. The seed passes with this change alone.

**Cost.** A late answer to a probe can be taken for a refusal, and cost a needless ballot.

Somebody else has tried to break the fix, by reading, and found nothing. A refusal counts towards no quorum. It only begins a ballot, after a repeat is due, and that ballot still finds a commit that a majority has in ballot 0 without any service.
Nor did the schedules of [time-61](time-61-a-restarted-service-was-pressed-in-vain.md), in which refusals and late answers cross.
