# When "refused" may be said

**Problem.** *Refused* tells the caller that it may do the work again under a new id. If one acceptor refuses while
another copy of the same transaction commits elsewhere, the freight is booked twice.

**Options.** An acceptor could save an abort for everything that it turns away. That is two more syncs for each
refusal, at the moment when it has least to spare. Or the client, which alone knows how many copies exist, can decide.

**Choice.** The client counts copies. The link delivers each at most once, so when every copy ever sent has been
refused, nothing can come of the transaction. A copy sent while another is outstanding is marked `Again`, and is never
refused: an acceptor that will not coordinate it sees to it that it gets an outcome.

The hole in that is a caller who submits the same transaction from two places. So the SDK tracks custody: a second
`Submit`, or `MarshalBinary`, makes the transaction shared for good, and a refusal makes it dead for good.

**Cost.** Transactions that are saved before they are submitted are aborted where others would be refused, which takes
a ballot. And the link's "at most once" is part of the safety argument, which is why the simulator runs the real link.

**Commits.** The choice is in `b9ec1e0`. Saving an abort for each refusal was only argued.
