# The simulator

It runs the real core, log and link on seeded time, and checks the promises as the customer words them. The bugs that it
found are in `earlier-bugs.md`.

## What is real

The link is the real one, not a queue of messages. That is dear, but some of the first bugs were in the seam between
sessions and the protocol, such as a late handshake that displaced a live session. A message-level network would have missed them.

The file system is our own. Pebble's crashable one loses blocks of 4 KiB, in map order; these logs have segments of 1 to
4 KiB and must replay exactly. The log's salts come from the seed for the same reason.

## It used to concede

At `42e4503` the simulator let off a second outcome if an old disk had completed a bare majority. It timed P4 only after healing,
never put the bad disk in the healed majority, and kept that disk on one member. So 100,000 seeds passed over defects that
a review then found by hand.

The stricter simulator was written before the new recovery rules, and run against the old code first. In this run a wait that was
too long did not end the seed, so that one defect could not hide another.

| defect of the old code | seeds of 2,000 | the first |
| --- | --- | --- |
| Two outcomes, after an old disk or a flipped bit | 81 | 16 |
| A wait for an absent acceptor, though the disk was lost before the transaction began | 148 | 8 |
| A wait of over 5 s, as a resubmission restarted the vote deadline | 25 | 28 |
| A wait because a series named a boot from before a loss that had been made good | 5 | 1646 |
| A wait with no disk lost since the series opened | 32 | 78 |
| A wait by a majority that included the bad disk, which was not promised then | 647 | 1 |

The resubmission was the hardest to reach. An arranged fault found it in none of 2,000 seeds, and again in none when it was given quiet time.
Every seed's epochs closed within 5 s, and that ended the wait. Some seeds now keep them open for longer.

## P4 throughout

Every lock, hung prepare and call has a clock (`waits.go`). It runs while some fixed majority can talk to each other, to the
participants and to whoever waits. Who can talk follows from the faults in force and never from the processes' own sessions
(`talk.go`), so slow reconnection counts against the system. A client that gives up and resubmits is timed from its first call.

It demands more than is promised in two ways. The one bad disk counts towards the majority, and F+2 acceptors owe an outcome even when
the other participants are away.

One wait is excused, and the guarantees list it: a lookup by id alone, put to a bare majority in which the bad disk was the only record of
the epoch, or of a commit that no service holds any more. The simulator decides that from the records on the disks.

## The bad disk moves

It moves as soon as every member's status says that the group has caught up. Going by the status, and not by what the simulator knows, means that a
status that says so too soon ends in a broken promise. Writing this showed that the status had no way to say it of a silently old disk, so
it gained `EpochsBeforeRestart`.

The first rule wanted no missing list for a whole second. Two seeds of 1,000 never met it, since a list that is on its way counts
as missing for a moment. Now the members must have been together for a second, and the lists are looked at once.

## Knowing what is saved

The oracle asks no acceptor. It decodes each batch when the file system syncs it. It has been wrong in these ways:

- "F+1 disks hold it" is needed before anybody is told, but is not enough to make a value saved. A wiped disk and one other
  accepted ballot 0 after an abort had been chosen, and the quorum rule rightly ignored them. So being allowed to tell and being saved are two checks.
- Opening a log syncs a copy of its last batch before the manifest lists the new file. A boot that died in between, and then
  lost power, had never had that batch. Such a batch now counts once the directory is synced.
- It does not follow the outcome of a transaction that a hostile service takes part in, and so did not see that seven lookups in
  20,000 seeds were the excused one. It now looks in the store.

## Hostile peers

A list of attacks would find only what we had thought of. So a forgery starts as any message that was overheard, and reflection replaces
some of its fields with invented values or those of other messages (`forge.go`). New messages and fields are covered without any work.
The hostile service has a credential for a service that an honest store also serves, so whatever outlasts its revocation shows.

P3 lets any transaction abort, so no seed can object when a hostile peer causes that. A script with no other faults does.

## Chance is not enough

A sweep that passes shows little until the same seeds are seen to fail with a rule removed. The first 12,000 seeds of the new rules had
no wrong answer, but 300 of them also passed with 17 of the first 34 planted bugs. Three things helped.

- **Arranged faults.** A blackout waits until somebody has heard an answer from the bad disk (`forgetting.go`). A closer dies as its list is accepted
  (`closing.go`). A coordinator dies late in a vote deadline, which needs five quiet seconds to show.
- **Contention.** In 30% of seeds single messages arrive late while the quorums keep changing (`contention.go`). With it, a lost
  disk that counts as running failed 5 seeds of 300, where it had failed none.
- **Checking the rule, and not only the result.** An acceptance below a promise, a ballot 0 abort with no veto behind it, and a false roster
  each fail a seed at once. The last two went from no seed of 300 to 63 and 50.

Some rules stay out of its reach, because breaking them takes three ballots, a forgetful disk and a helper in just the right order. Among them
are that a veto is no acceptance of a commit, and that a higher ballot needs one participant. The model finds those stories, and each is a transcript.

A half-dead minority is worse than a dead one. Once, making the unhealed acceptors flap failed P4 in 6 seeds of 2,354 where killing them had failed none. Two
of the latest bugs also needed a member that seemed well and was not.

## Memory

A seed is too short to show growth, so a script keeps F members away for a minute, and weighs everything that an acceptor's state
points to. The weight stays between 21 and 29 KB. Its first workload had lookups that could not be answered and were never given up, and
the weight grew by half. A waiting lookup keeps its epoch in memory. The credential's limits bound that.

## Cost

A seed simulates about 8 s. At `442d213`, 16,445 seeds took 66 minutes of CPU on a crowded machine, or 0.24 s each, which is twice
what they cost before. At that rate 100,000 seeds take 6.7 hours of one core, or about 13 minutes of 32.

## What it cannot see

- TLS, Pebble, sockets, and the goroutines of the SDK and the server. Revocation is modelled by ending the holder's sessions.
- Load. A seed has tens to hundreds of transactions a second, so the bounds on queues and on credentials are seldom met.
- A second bad disk at once in one group, except that any number may be wiped. A majority with two that were wiped since the series opened is owed nothing.
- Vetoes that stay in a store. A service that hears no floor before a series is dropped keeps those of that series.
- The model store's `Sync` covers every change made before it, returned or not, which is more than the contract demands.
  That hid the bug in which a participant settled an epoch while a `Commit` was running.

**Commits.** The simulator began in `9ae9498`. One with a queue of messages in place of the link was only argued.
