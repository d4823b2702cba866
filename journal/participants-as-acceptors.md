# Surviving an old disk with a bare majority

## The problem

P4 says that any majority decides. P2 says that an outcome on F+1 disks never changes. With three acceptors, let A and B save a
commit, A die, and B come back with a disk from a second earlier. B and C are a majority, neither has a record, and nothing in B's
disk shows that it is old.

The first design trusted B unless somebody remembered that its log had been longer, and offered a `strict` setting that waited for A.
We called the remaining case rare. It was not: a blackout restarts everybody who could remember, one flipped bit in a log's last batch looks like
a torn write, and 507 of 100,020 simulator seeds ended with two outcomes.

## Options

| rule for a bare majority with a restarted member | result |
| --- | --- |
| Trust it unless a witness objects | Two outcomes. Any client could also play a false witness. |
| Wait for F+2 (`strict`) | Breaks P4 with no bad disk at all: in 786 of 2,000 seeds, and for 11 s in `blackout`. |
| Commit if all participants hold their parts | Two outcomes: an abort at the deadline may have been told. |
| Abort if one has durably vetoed | Safe, but decides only that case. |
| **The participants together are one more acceptor** | Safe and live in [the model](model-check.md). Chosen. |
| Two levels: Paxos among the acceptors, then a write-once mark at each participant | Argued only. It needs no ballots in a store. But the acceptors' choice could then be overruled, so closed lists would need exceptions that outlive them. |

P4 already assumes that the participants can talk, and P1 already relies on their disks, so the chosen rule adds no assumption. It is plain
Paxos with a less usual set of quorums, and [package quorum](../internal/protocol/quorum/quorum.go) has the table of how each pair meets.

## What followed from it

**A roster.** After a blackout the only record of a transaction may be a part in one store. So the id is now a hash of the list of
services, and each store keeps that list. No service can lie about it.

**A register that only rises.** A compare-and-swap would have cost a SQL store two round trips and a retry loop. Two strings
that each take a maximum are one statement, and the store need not understand them.

**A final "no".** A veto had to exist for recovery, so every "no" now uses it. Ballot 0 carries the abort, any F+1 acceptors can save it, and a
decline takes the six hops of a commit in place of eight. Without this, every decline would have needed a participant in both phases whenever an acceptor was away.

**Closing needs F+2.** It aborts transactions that nobody has heard of, so it has no participant to ask. We looked for a way to close with
F+1 seated boots, and every one left a list that a later recovery could contradict. So epochs wait, and two things keep that harmless.
Closing ballots are now in the same order as a transaction's own, so a transaction with locks outbids a closing that is stuck. And overdue epochs are
[shelved](../internal/protocol/acceptor/spill.go) in the archive, which bounds memory and the log. The price is disk, at the acceptors and in the services' fences, while an acceptor is away.

**An id names its first service.** The first version let a lookup of an unprepared transaction wait for F+2, since it knew no participant.
That holds no lock, but it is the very case in which a client and its coordinator die together, and our own kill tests demand an answer. Four of the digest's
16 bytes are now a checksum of the first service's name, and the authority refuses names that collide. We weighed a longer id, which would have changed every store's schema, and asking
all 400 services, which one dead service defeats. The 96 bits that remain keep anybody from forging another's roster. A client could, with about 2^48 hashes, give two of its own
transactions one id, and that gains it nothing that it could not submit outright.

**Epochs that nobody has heard of.** A series is saved by a majority, so one lost disk and F absentees can hide it. An acceptor now opens such an epoch on
the strength of a roster, and accepts only a bare quorum in it.

## What we got wrong

Each of these was in the design as first argued. The model, or reading the code against it, found them before the code was used.

- **A part that is finished hides its register.** We let "vetoed" count as an empty answer, so a stale commit at one acceptor won. Final states must overrule accepted values.
- **They are not acceptances either.** We counted "vetoed" and "forgotten" as answers in phase 2, which let an outdated proposal be chosen.
- **A running process can forget.** A seated boot that found a list missing carried on as seated. Now that ends the boot.
- **A phase can outlast "one bad disk at a time".** An early answer from one disk and a late one from a second made a quorum. A boot first heard of during a phase no longer counts in it.
- **A ballot could be used twice,** by a transaction and a closing, or by two attempts of one boot.

One more got past us, and the audit found it. An old disk that nobody notices has caught up only when its epochs have closed. We put that in a second field of `status`, and in
the guarantees, while the operator's advice still said to wait for no missing lists. An operator cannot know which kind of restart it was, so there must be one signal: those epochs now count as missing
lists. Closing them early after every restart would shorten the wait, but would abort saved transactions at every upgrade.

An earlier entry said that no change to the acceptors could decide a transaction begun just after a lost disk. That was true, and beside the point: it takes a change to the participants.

## What is left of the witnesses

Acceptors still tell each other how far their logs reach. Surviving one bad disk does not depend on that. It produces the warning about an old disk, has the affected
epochs closed early, and [makes the disk count as lost](beyond-one-bad-disk.md) if a second is bad too.

**Commits.** The chosen rule is in `bf4c7e7`, and its model in `94b9254`. `42e4503` has the first two options. The other three were only argued.
