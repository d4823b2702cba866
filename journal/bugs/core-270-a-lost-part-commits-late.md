# core-270. A part that its store has lost can commit after its key was free

**Fixed,** by [a rule](../a-key-is-shown-first.md) other than the one designed here. It was first stated as [a limit](../a-mark-covers-commits.md#two-limits).

**How it shows.** A coordinator has a service's vote, and is paused or cut off. The store fails over and loses the part. A majority knows nothing of it, so the service is admitted and the key is free.
The coordinator returns, and the majority accepts its commit. The key can commit again before that, and for a second or two after the first client has been told. The service then stops and names the part.
One zone that is cut off, with a coordinator and an asynchronous primary in it, could be enough.

**Why it is no limit.** That the service is admitted is one, since nobody in reach can tell the loss from a plain crash. The late commit is not. The argument for it needs an old acceptor's disk beside the store that went back, which the guarantees exclude.
And in an even group the majority that admits the service is a wide quorum, so it could bar that commit with no store's help, whichever disk is old.

## Three ways in

The commit can arrive as a late proposal in ballot 0, as the value that a recovery adopts, or in a closing's list. The coordinator accepts its own proposal, so to refuse the first only leads to the other two.
After a long absence the closing comes first, since the epoch is overdue. Its list names no transaction's services, so the other members cannot even see whose commit they accept.

Since [core-271](core-271-one-cut-link-stops-the-floors.md), such a commit is passed on to them, so the service stops even if it cannot reach that coordinator. That only finds the harm.

## The rules that were compared

e60b8b4a has the model, which the next commit takes out again. It goes through the histories of one transaction, one whole admission and one wide recovery,
in groups of three to six, with as many old disks as each allows. Those hide the same things together. A member is *fenced* once it has shown its list.

| a recovery keeps a reported commit | 3 and 5 | 4 and 6 |
| --- | --- | --- |
| Always, and the fenced only refuse late proposals | commits late | commits late |
| If a fenced member reports it | aborts a saved commit | aborts a saved commit |
| If a fenced member reports it, or the store has the part | safe | aborts a saved commit, if the store has lost it too |
| If a second phase of the admission has recorded that some member listed it | aborts a saved commit | safe |
| If that phase has, or the store has the part | safe | safe |

## The first design

The last row is one rule: **an admission is a ballot that aborts each of the service's earlier transactions that neither the majority nor the store knows of.** It is a closing for one service, with the store standing in for the missing members as in any bare quorum.

1. The process names, for each series, the epoch below which it will prepare nothing more. A member saves that with its list, and from then on accepts no unlisted commit of that service below it.
2. The process sends back the union of the majority's lists. In an odd group it adds what its store holds or has applied in those epochs. A majority saves that, and only then are keys free.
3. A member reports that record in `Phase1b` and `Close1b`. A leader takes it as an accepted abort of any other commit that names the service.

It is needed only if some member has not shown its list, so neither a vote nor a start in a whole group pays for it.

## Why it was not built

- It needs a new record in the log, and so a new format. `Close1b` must name each commit's services. A leader of 28b0bb78 would ignore the record, so it can hold only once every member has been upgraded.
- An old process that is cut off with the coordinator can go on voting up to the series' reach. So the bound must be that reach, and the members must move their minting past it. One credential must not be able to make them do so at will.
- A store can say whether it has a given part, and cannot list what it has applied. In an odd group the open epochs also grow for as long as a member is away. To ask the store at the recovery instead (the third row) makes a closing wait for a service that is down.
- The service's other replicas go on preparing in those epochs, so the store's word has to bind them too.
- The comparison leaves out an admission that stops half way, two at once, a transaction that is submitted again, and the direct path. The full model needs all four first.

## What else was thought of

- **Keys wait** until every acceptor has shown its list, or the epochs that it could know of have closed. That needs no new format. But it refuses keys after a plain crash: in an odd group for as long as an acceptor is away,
  and in an even one for at least the submit window of 20 s after a zone is lost. The lost part would still commit half.
- **The returning member forgets its commit.** Its acceptance may already have been counted, so it would be one more old disk.
- **Recoveries ignore the members that were away.** Any quorum is safe, but the rest are no quorum once one of them fails, and a closing in an odd group needs them all.
