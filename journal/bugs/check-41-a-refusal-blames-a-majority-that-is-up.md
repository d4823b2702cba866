# check-41. A refusal blames a majority that is up, if none of it knows the id's epoch

**Open.** It breaks O12. The refusal is true, no service is asked, and no lock waits. Only its cause is wrong.

**How it showed.** Once, in the audit's `chart-lost-volume` at 35abaa46 (seed 2670065612). An acceptor restarted while another was cut off, and a client began a transaction in its new series.
That acceptor then lost its disk, as the third went down. Six seconds later the transaction was submitted, and refused because "no majority of acceptors is reachable", though two of the three were up.

**Cause.** An acceptor gives that cause for an epoch that it has not heard of (`acceptor/admission.go`), so that the client tries again while the news is on its way. Here only the missing acceptor has it.

**Test.** `TestARefusalDoesNotBlameAMajorityThatIsUp` (`internal/protocol`), which is expected to fail.

**Left to try.** No fix has been tried. An acceptor that has been in touch with a majority for some seconds could say *stale*, as it does when the disk is whole. The caller would then begin again.
