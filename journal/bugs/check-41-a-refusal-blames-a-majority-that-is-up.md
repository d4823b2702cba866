# check-41. A refusal blames a majority that is up, if none of it knows the id's epoch

**How it showed.** Once, in the audit's `chart-lost-volume` at 35abaa46 (seed 2670065612). An acceptor restarted while another was cut off, and a client began a transaction in its new series.
That acceptor then lost its disk, as the third went down. Six seconds later the transaction was submitted, and refused because "no majority of acceptors is reachable", though two of the three were up.

**Cause.** An acceptor gave that cause for an epoch that it had not heard of (`acceptor/admission.go`), so that the client would try again while the news was on its way. Here only the missing acceptor had it.

**Fix.** An acceptor that has a majority now says *stale*, with a time to retry after. The client takes that for one acceptor's view, and tries the others and waits as it did before. Only the cause that it reports is new.

**Test.** `TestARefusalDoesNotBlameAMajorityThatIsUp` (`internal/protocol`).

**Cost.** None. `Commit` now tries such a transaction again, with a new id.

**Somebody else has tried to break it,** by reading only. A caller is still told of a refusal only if every copy that was ever sent was refused, whatever the cause. So a new id cannot repeat work that has committed, or still can.
