# A failover is checked like a start

**Problem.** [Store identity](store-identity.md) and [presumed aborts](silence-is-not-an-abort.md) were new, so they were read again for ways to lose a part, or to stop a healthy store. Two were found, and shown on real servers.

## A key committed twice

A process was admitted for what one server had, and went on working when another took its place. It found a loss only when it next raised its mark. With two replicas, and a real standby that lacked one commit,
that commit's key committed again in PostgreSQL and in MariaDB. In the reservation store a try with it was told *aborted*. All three took new work.

| option | why not |
| --- | --- |
| A new connection must show this process's last commit. | An idle replica knows nothing of the commits of the others. |
| Check before each vote that follows a pause. | A quiet service would pay a query for every vote, and in MariaDB a flush. |
| Check again whenever a review fails. | Maintenance fails reviews too. It can be waiting for a part, whose decision would then wait for the check. |
| Check again at each new connection. | A pool grows just when it is busiest. |
| Check again when a new connection reaches another run of a server. | Chosen. |

The check is that of a start, so there is no second set of rules: the process draws a new mark, and asks for the acceptors' last commits. It also looks for its old mark and for the parts that it has in hand.
Meanwhile it sends no vote or report, and a key that seems free is a conflict. A part that was prepared on the old server and is missing from the new one votes no.

A store gives its count through the context of `Identity`. An optional interface was the obvious way, but every wrapper hides one, and nothing would have shown that the protection was gone.
The reservation store also counts a mirror that has diverged, since it may be behind a pooler.

It costs one more statement for each new connection, and two atomic reads and a write in each turn of the participant. It was not timed.

A newcomer also used to go on after two seconds although it knew that a part which its store lacked had committed, if the store was slow to say so. It now waits.

## A part that was to be aborted was committed

The word for a move is `…/abort-1-parts`, and the part was then left to the new cluster, in the belief that a cluster aborts what it does not know. It does not: it takes the holder's word that the epoch exists, and commits
if every service holds its part. The old cluster may have told the client *aborted*. The process now discards those parts itself, before the store joins, so no list of them has to outlast a restart either.

The test that found it was written for something else, a restart in the middle of a move. It hung because the part had gone with no call of `Abort`.

## What held

These were followed through the code, and were not run.

- A standby that has yet to be promoted cannot be taken for a loss, since all three stores refuse its connections or its answers.
- No client or other service can put a part that a store never prepared into its list of commits, or post a mark for another's name.
- A commit that was accepted and then aborted costs a start at most two seconds.
- An acceptor that was away during an operator's word is given the new generation before it is asked for its commits.
- We found no way to tell a presumed abort without a veto, or an answer from every service, once a majority has restarted.
- `upgrade-store` counts held parts under the names that all three earlier builds gave them, and changes claims and the version in one transaction.

## Left as it is

One restart after a replacement used to have the same effect as a blackout, as the audit's `replace-interrupted` showed. Not to count the new machine as restarted would be wrong: the old one and the restarted one may have been a commit's whole majority.
A member now notes which epochs closed while a majority had run all along (`TestARestartAfterAReplacementHoldsUpNoLookup`). That is only in memory, so it lasts until every member has restarted.

A successor cannot tell why its predecessor's aborts were presumed, since a list does not say. It took the worse cause, so after a replacement and a retirement it waited as after a blackout.
A new format for lists seemed to be needed. But each member can offer what it has noted with the series (`TestARetirementAfterAReplacementHoldsUpNoLookup`), which the successor too keeps only in memory.
