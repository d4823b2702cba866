# Checking the rules exhaustively

**Problem.** The quorum rule, participants that stand in for an acceptor, closing and expiry are not
in the paper, and their failures need a dozen steps or more in one order. Random testing cannot show
that no such order exists. The first model checked only safety, and conceded an old disk that nobody
could contradict. The rules that remove that concession had been argued on paper, and only their
core had been explored: three acceptors, no closing, no expiry and no liveness.

**Options.** Spin or Rumur would add a language, a package and a C compile to the test command.
Exploring the real `Acceptor` would need no second description, but its state has timers, counters
and random boots, so few states would ever be equal. Neither was tried. A breadth-first search over
a hand-written state runs under `go test`, and makes a mutation an `if`. The price is that the model
can drift from the code. It calls the real `internal/protocol/quorum`, and `verify/model/README.md` maps the rest.

**What keeps it small.**

- There is no network in the state. A request, once sent, can always be delivered.
- A bad disk has no state either: it answers anything. That is stronger than any real disk, and it
  turns two machines that play one member into a single flag.
- Answers are stored with the party that gave them, so sorting removes symmetric states.
- Restarts with a whole disk only weaken an answer, so most models leave them out. With three
  acceptors and two ballots they take 517,051 states to 5,420,932.
- Liveness needs no search for cycles. From each state one fresh ballot is run for each set that
  ought to be enough, and only once for states that differ in nothing durable.

Ballots are expensive. With three acceptors and an old disk, a second takes 5,110 states to 517,051,
and a third to tens of millions. So three ballots are behind a flag, and the mutations that need them
start after some fixed steps. One of those took 28 million states to find from the beginning.

**The rules as first written were unsafe.** Five faults were found while the model was being
designed, and before the rules landed. The model confirmed each, and keeps it as a mutation.

1. The highest accepted value overrode a veto. But a participant that has applied an abort stops
   reporting its register, so the highest value could be a commit that the abort had beaten.
2. A veto counted as an answer in phase 2 of a commit.
3. "Forgotten" counted in any phase 2. It proves that the epoch has closed, but that says nothing
   about an acceptance that was given earlier.
4. A seated boot that had lost its list acted as a blank acceptor, and still counted as seated.
5. Two disks known to be bad could give two outcomes, which the earlier rules had not allowed. One
   coordinator counted A before its loss and B after, and another counted them the other way round.

**Wrong guesses.** The first repair of the fourth fault had a seated boot wait for a copy of the list,
and an unseated one count as merely restarted. The first leaves locks held, and the second gives two
outcomes beside another known loss. Both are mutations now. The repair of the fifth was meant only
for ballots above 0, but the model with a moving bad disk showed that ballot 0 needs it too.

**What the model could not see.** It assumes that a ballot is used once. Reading the code against it
showed two ways for a boot to use one twice: a transaction's round could climb to a closing's, and a
recovery that had been given up could begin again from the same round. Its liveness check assumes
that a coordinator will start a fresh ballot, and in one case the code would have waited in the old
one for ever. An earlier reading found that a real `Store.Commit` can have left the list of held
parts without having returned, where the model commits in one step. The transcripts in
`internal/protocol/testdata` and the simulator run the real machines for that reason.

**Commits.** The first model is in `c2451dc`, and the one with participants and liveness in `94b9254`. Spin, Rumur and exploring the real acceptor were only argued.

## How the model maps to the code

| in the model | in the code |
| --- | --- |
| Any request may arrive late, twice or never, and no timer holds anybody back. | probing, yielding and every wait |
| Ballot 0 carries a commit once both have voted, and an abort once one has vetoed, for whatever reason. | `onVote`, and `onReport` for a service that was pressed |
| A veto may be heard at any later time, though its store has since been restored. | `onInquiry`, which repeats one from memory |
| An acceptor may accept either as soon as it exists, whoever passed the votes on. | `acceptor/gather.go`, where a report that a part is held is a vote too |
| A client or a participant may count ballot 0 itself, from members that have not restarted. | `paxos/learner.go` |
| A higher ballot is the transaction's own (T) or closes its epoch (C). All are in one order. | `paxos/rules.go` |
| Answers in phase 2 are pooled, so any acceptor may repeat a proposal. The code does less: it repeats no closing's. | helping, in `concludeProbe` |
| A coordinator may or may not know the votes, the roster, the series, and any veto, commit or floor. | `safeValue`, in `paxos/value.go` |
| A participant that contradicts the acceptors is not counted, and is sent a proposal only once a majority has it. | `paxos/dissent.go` |
| A part is absent, held, applied, vetoed or forgotten. It keeps its register through an abort, and may be prepared again. | `Store.Recover`, `participant/register.go` |
| A list is dropped once the services that it names have settled, and "expired" aborts what is held only if the list did not name it. | `participant/settlement.go`, `retention` |

A bad disk has no state in the model. It may answer every request, and report any proposal or none.
That covers every way of going back in time, any number of times. F disks may be bad at once: one of three, or two of five. The kinds differ in what others know:

| disks | meaning |
| --- | --- |
| old | Nobody can tell them from members that restarted whole. |
| empty, too many empty | They are known to be bad. Too many are F+1, which is more than is promised, but must never give a wrong answer. |
| resumed | Like old, but they answer as unrestarted. |
| twin | A member's original incarnation carries on, while a replacement with an old disk answers in its name too. |
| replaced | F are known to be bad, and meet a machine that has been replaced. The real rule for [a series' stamp](../internal/protocol/era.go) says what it is worth. If the transaction is older than the replacement, no rule of recovery is safe (`replaced_test.go`). |
| moving | Once the bad member has the epoch's list again, another may go bad. |

In each, a member may lose the closed epoch's list instead, and is then known to be bad. A restart
with a whole disk only makes an answer count for less, so most models leave it out of the search.

With whole disks, one participant may be unreliable instead. With *restores* its store is emptied, or goes back to when it held its part, at any time and as often as it likes.
With *lies* it claims any vote, veto, commit, floor or register.

**Left out:** time, and so rivals that outbid each other for ever; a second transaction, series or
group; a bad disk together with an unreliable participant, which no rule survives; an operator's `force`, but for [disputes](#disputes); and the log's format and replay. The model gives each ballot one value; [`reuse.go`](../internal/protocol/paxos/reuse.go) and its tests deal with a resumed leader that runs one
twice. It assumes that a lost disk is counted as one even in a series whose incarnations are not known. The stamp in a series' id ([`era.go`](../internal/protocol/era.go)) is what makes that so of a replaced machine, and of a group that has lost every disk.

## The searches

None of these breaks safety or liveness. The ballots are those above 0, lowest first. States are
distinct up to a renaming of the acceptors and of the participants, and are compared whole.

| acceptors | ballots | disks | restarts | flag | states |
| --- | --- | --- | --- | --- | ---: |
| 1 | TC | whole | yes | | 6,566 |
| 3 | T | old | yes | | 34,542 |
| 3 | T | empty | yes | | 47,468 |
| 3 | C | old | yes | | 20,367 |
| 3 | TT | old | | | 276,566 |
| 3 | TC | old | | | 163,939 |
| 3 | CT | old | | | 219,680 |
| 3 | CC | old | | | 99,917 |
| 3 | T | resumed | yes | | 34,122 |
| 3 | C | resumed | | | 1,830 |
| 5 | T | resumed | | | 17,798 |
| 3 | T | twin | | | 6,528 |
| 3 | C | moving | | | 12,670 |
| 3 | T | too many empty | | | 39,903 |
| 3 | C | too many empty | | | 29,921 |
| 3 | T | replaced | | | 39,903 |
| 3 | C | replaced | | | 29,610 |
| 5 | T | old | | | 49,600 |
| 5 | C | old | | | 24,605 |
| 5 | T | empty | | | 49,460 |
| 5 | T | twin | | | 103,487 |
| 3 | T | whole, with restores | yes | | 165,168 |
| 3 | C | whole, with restores | yes | | 71,423 |
| 5 | T | whole, with restores | | | 47,514 |
| 3 | T | whole, with lies | yes | | 421,820 |
| 5 | T | whole, with lies | | | 115,735 |
| 3 | TT | old | yes | `-large` | 3,141,667 |
| 3 | TC | old | yes | `-large` | 1,643,397 |
| 3 | CT | empty | yes | `-large` | 3,701,686 |
| 3 | TT | resumed | | `-large` | 112,472 |
| 3 | TC | resumed | | `-large` | 75,491 |
| 3 | CT | resumed | | `-large` | 104,338 |
| 3 | TT | twin | | `-large` | 513,234 |
| 3 | TC | twin | | `-large` | 327,608 |
| 3 | CT | twin | | `-large` | 459,583 |
| 3 | TC | moving | | `-large` | 1,547,865 |
| 3 | CT | moving | | `-large` | 2,379,701 |
| 3 | CC | moving | | `-large` | 1,184,881 |
| 3 | TT | too many empty | | `-large` | 8,344,134 |
| 3 | TC | too many empty | | `-large` | 5,156,238 |
| 3 | CT | too many empty | | `-large` | 7,115,995 |
| 3 | CC | too many empty | | `-large` | 4,050,671 |
| 5 | T | old | yes | `-large` | 1,212,096 |
| 5 | TT | old | | `-large` | 16,791,623 |
| 5 | TC | old | | `-large` | 7,345,700 |
| 5 | CT | old | | `-large` | 10,264,532 |
| 5 | CC | old | | `-large` | 4,193,904 |
| 5 | TT | only one twin | | `-large` | 5,045,186 |
| 5 | C | moving | | `-large` | 238,598 |
| 5 | T | too many empty | | `-large` | 1,093,803 |
| 5 | C | too many empty | | `-large` | 526,234 |
| 3 | TT | whole, with restores | | `-large` | 629,783 |
| 3 | TC | whole, with restores | | `-large` | 239,995 |
| 3 | CT | whole, with restores | | `-large` | 459,581 |
| 3 | TT | whole, with lies | | `-large` | 2,376,048 |
| 3 | TC | whole, with lies | | `-large` | 638,366 |
| 3 | CT | whole, with lies | | `-large` | 986,847 |
| 3 | TTT | old | | `-huge` | 24,798,162 |
| 3 | TTC | old | | `-huge` | 13,446,621 |
| 3 | TCT | old | | `-huge` | 17,649,607 |
| 3 | CTT | old | | `-huge` | 21,593,424 |
| 3 | CTC | old | | `-huge` | 8,688,249 |

The counts are from e1cd6f65.

Five acceptors with moving bad disks, with three empty ones, or with two twins, are covered for only one ballot above 0.
With two ballots the search with two twins was stopped unfinished at about 16 GB. The other two were already too large with one bad disk fewer.

## The cases that wait

`waiting_test.go` shows, for three acceptors and for five, that no recovery rule could decide the
cases below. It finds histories in which different things were told, and after which everybody who
can be reached has exactly the same on disk. The premise is that an outcome is told once F+1 acceptors
have it, without first waiting for every participant to record it.

**A participant is unreachable, and the only majority is bare.** Neither A nor C has a record, and P holds its part. B and Q are away. Any of these may
have happened, so P must wait:

1. Nothing was told, and A's disk is whole.
2. A and B accepted a commit, it was told, and A's disk went back in time.
3. Q vetoed, A and B accepted an abort, it was told, and A's disk went back in time.

It does not help that A has never restarted, since it may have been resumed from a snapshot. The same three histories stop such a majority from answering a lookup that reaches no participant.

**A lookup reaches no participant, and the only majority is bare, though nobody has restarted.** That
majority could answer "aborted". But then history 3 could happen without Q, and the three
would look alike even when both participants can talk and hold their parts. The guarantee P4 demands
a decision there.

**A participant contradicts a bare majority.** One acceptor has ballot 0's commit, and the other the abort of a restored store's veto. Either may have been told.
The liveness check excuses such a wait only after a bad disk or a restore, and not if Q has applied its part. A majority that all have ballot 0's commit need not wait, whatever a participant says.

Two more waits are choices, and the liveness check allows them:

- A lookup waits if the participant that it finds has applied a commit of which only the bad disk
  had a record. It could believe the participant, but one service's word is never taken for a commit.
  If the other participant still holds its part, it asks with the roster and gets its outcome.
- A set with more than F members that are known to be bad counts only F of them, and may be too small.

## A participant that lies

`lies_test.go` lets a participant claim a veto that it has not made, which puts both values in ballot 0. Recovery keeps the commit, unless
a majority reports the abort. That is safe while no disk is bad and every phase 1 hears from all the acceptors, and always preferring either value is not.
With one acceptor away, the test finds two histories with different outcomes that look alike, so the transaction waits for it.

## The rules that are easiest to get wrong

| without this rule | what happens |
| --- | --- |
| A participant never overrules the highest value that the acceptors report. | A restored store vetoes a commit that was told. |
| Nor does it count as a promise, if it contradicts them. | A participant that has aborted no longer reports its register, so an old commit wins. |
| A veto counts only towards an abort, and an applied commit only towards a commit. | A stale proposal of the other value finds a quorum. |
| "Forgotten" counts towards no quorum. | So does a stale proposal, or a replaced machine's list. |
| A floor rises only once every member has the list. | A majority that lacks the list cannot decide. |
| A member that has lost its list is known to be bad, and never counts as unrestarted. | It accepts a stale commit in ballot 0, as if it had never promised. |
| A phase does not count an incarnation that began after it did. | Two coordinators each see one bad disk, where there are two. |
| A commit names its services, unless a participant has shown that the transaction has ended. | The list names nobody, and is dropped while a part is still held. |

## Disputes

[`disputes`](../verify/model/disputes/model.go) is a small model of what follows a restart of every acceptor: presumed aborts, a service that disputes one, and an operator who commits whatever may be forced. It calls the rules of [`dispute`](../internal/protocol/dispute/doc.go).
With whole disks, no lie gives two outcomes. With every disk old, no abort is told of what a service has applied, however long that service is away. Each of nine rules has a counterexample without it.
[A second model](../verify/model/disputes/retirement.go) has the group retire meanwhile. It and its successor never tell two outcomes, and each of five rules is needed for that.
[A third](../verify/model/disputes/replacement.go) has a replaced machine commit an abort that the group has presumed. The acceptors' three rules keep that from splitting it while they still ask, and a service's look in its own register does afterwards. `replaced_test.go` shows that with F bad disks and two ballots no register disputes an abort. With three [one can](bugs/core-181-an-outbid-commit-kept-locks.md).

    go test ./verify/model/disputes -v

`lost_writes_test.go` shows why the service must answer. Two histories leave all the acceptors blank and one participant holding its part. In one the other participant has applied its part, and in the other it never prepared.

## Even groups

[`zones`](../verify/model/zones/model.go) has one transaction that the acceptors decide without any service, under the real quorum rule. Every leader may have been resumed from a
snapshot, and a bad disk reports whatever it likes. Groups of four and six never choose two outcomes with one old disk and with empty ones. Eight weakened
groups do, among them every layout of three zones in which one has a single acceptor.

    go test ./verify/model/zones -v

## Copies of a store

[`marks`](../verify/model/marks/model.go) is a model of how a store is told from its copy, and calls the real rules of package `identity`. Three processes start on either of two volumes, of which
one is copied from the other at any moment. Any may seem dead at any time, and an operator may give one the word to serve the copy. It checks that the acceptors never give work to both
volumes at once, that one which lacks a mark or a commit is not served without that word, and that the only one to have been served is never turned away.
Each of four weakened rules fails. It takes a majority's boards as one, and leaves out how a store first gets its name, and a database that goes back under a running process.

[Its `Floors`](../verify/model/marks/floors.go) has one commit that no mark covers, in groups of three to six, while any members close its epoch. If it is chosen, no majority is free to give a floor above it.
That fails if either a member or a closer keeps the commit to itself. The model takes what is passed on to arrive with the closing's own message.

## The sizes of the models of steps and shards

    go test ./verify/model/steps -v            # four runs of handlers in all: 166,253 states, and a counterexample for each of seven weakened rules
    go test ./verify/model/steps -v -runs 6    # 21,160,953 states, in a minute or two
    go test ./verify/model/shards -v             # two moves, and a counterexample for each of eight weakened rules
    go test ./verify/model/shards -v -moves 3    # 543,312 states
