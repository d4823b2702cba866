# Restoring one service, and getting whole books

This is the design of `aeb32630`. [Later rules](keys-after-a-restore.md) replaced how it proves a list, and when it calls a key free.

## The problem

In a trial of `3970b333`, one service was restored from a backup that was eight seconds old. 57 bookings then had an invoice and no slot, and nothing listed them. `status` said `up`. When the service that kept the keys was restored, a retry was invoiced twice.

The check that [notices a loss](store-identity.md) stops at the first, and the acceptors' lists for each service hold only a second or two. A closed epoch is kept for the retention, but only as digests, with one set of services for them all.
A store has a receipt for each of its commits for as long. So all that was missing is which commits a service was in.

## Who remembers a commit's services

| option | cost | result |
| --- | --- | --- |
| The closed list | Rosters in both phases of each closing, in its fingerprint and in the log, and a version that `3970b333` cannot read | Not built. It would survive a group's retirement. |
| The other services' stores | A row for every part of every booking | Not built. |
| A digest that names its services | It has four spare bytes, and a booking has up to 64 services. | Not built. |
| **Each acceptor, beside the list** | One lookup and about eight bytes for each commit, when its epoch closes | Chosen. |

An acceptor has the roster of each commit that it accepted until the epoch closes, and now writes those to its archive. The coordinator adds the client and the key. No message and no record of the log changed, and no outcome depends on it, so the simulator and the model have nothing new to run.
A majority accepted each commit, so the command asks all and joins their answers. Where none knows a roster, it reports a gap.

## Never a false list

A part that is listed can be applied again, and a list that is called complete ends the warning. So both directions need proof.

- **Lost.** The store says that it lacks the part, or has no receipt while it still owes one. A receipt is kept for the retention and a minute from its epoch's closing, so the command compares the epoch's time with that. An older commit with no receipt is a gap.
- **Complete.** Every epoch that existed when the command began has closed and has been read, which is why it takes 20 seconds. Commits beyond the retention count as a gap unless the store has one that is two minutes older than the restore, and than all that it lacks.

We considered saving the store's floors at the operator's word, which would need no clock. Another replica can raise them first, and the list would then be short without saying so. We also considered stopping at the first old commit that the store has. A dump lacks the parts that were held, however old, so the command asks about the whole retention.
What is left: a part that was held for longer than the retention when a dump was made, a clock that is two minutes wrong, and a commit that an operator forced, which is in no list.

## Where the list lives

The acceptors forget in an hour, and a repair can take days. So the list is saved in the restored store, where a later backup has exactly what was true of it.

| option | result |
| --- | --- |
| A floor for each part | It asks nothing new of a store, but stores read all their floors often. Floors hold only a few times for each restore. |
| Transactions of a client with a special name, as for shards | The operator would need a second credential, and the CA's key, in an emergency. |
| **`KeepNotes`, which commits claims outside any work** | Chosen. It is one statement in each SQL store. It is optional, so the `Store` contract did not change. |

## A repair is a key

To prepare the lost id again would need its payloads, since the id is their hash, and a store refuses an epoch below its floor. So a repair is a new transaction, whose idempotency key names the lost one.
That gave "exactly once" under races and crashes with no new rule, and works from every library unchanged. The key's claim is kept for good, and exists only for a listed part.

A repair may use only the store that lost the part. At first any shard of its service would do, but a move after the copy takes the lost changes to the new owner, where the repair would have applied them twice.

## A lost key

| option | cost | result |
| --- | --- | --- |
| A restored store calls no key free until it has been listed | No keyed work until an operator runs a new command | Rejected: programs that follow the earlier guide would stop. |
| One other service keeps a copy | One claim for each keyed booking | A client cannot know which stores keep claims, or share a server with the key's. |
| The copy refuses the retry in its prepare | None | A copy that outlasts its key would refuse honest reuse, and a try that failed sooner would still be called aborted. |
| **Every other service keeps a copy, which is read only after a restore** | One claim for each other part of a keyed booking | Chosen. |

The copy travels as an empty key with a record, which `3970b333` passes over. For one retention of keys after a restore, a keyed try costs one more round trip for each of its services.

## A lost key whose slot moves

A slot that left a restored store took no doubt with it ([shard-11002](bugs/shard-11002-a-lost-key-commits-again-after-a-move.md)).

| option | result |
| --- | --- |
| `shard add` refuses a source whose books are not whole | Rejected: `3970b333` allows a move straight after `shard repair`, and a settled part's key would still be free. |
| A slot's record has the time of the restore | Not built, since it changes a stored format. |
| Every target doubts, for one retention after any move | Not built. A service that was never restored would pay a round trip for each service of each keyed try, and nothing would say whose list to ask. |
| A claim in the slot, which moves as keys do | Not built. To read a claim is to lock it, so the tries of a slot would conflict. |
| **A move's first page names the restores, and the target keeps them in floors** | Chosen. The floors are the store's, so a target doubts all the slots that it has been given, and passes that on. |

A replica cannot know when another has raised those floors, so it reads them whenever it meets a slot in a new generation.
The first version remembered generations and not slots. But one command gives one name to all its moves, so a slot from a restored source could hide behind one from a sound source. That is now a planted bug.

By hand, both shards ran behind agents on PostgreSQL, with a Python client. Of eight lost keys six had moved, and no retry was applied.

One case is left, by reading, and the guide states it. A copy does not move with the slots of the service that keeps it, since its name shows no slot. So before `keelwright lost` has run, a retry misses a copy whose work has moved to another shard.

## What it costs

| what | cost | how it was measured |
| --- | --- | --- |
| A commit, at its coordinator | 62 to 69 ns, and 25 bytes of garbage. Most of that time comes when its epoch closes. | `BenchmarkCommit` in `internal/rosters`, three runs with warm caches. A booking takes 820 µs in all. |
| A commit, in an archive | 25 bytes at its coordinator and about 11 at the others, beside the list's 24 | The same, with five services of 400 |
| A booking with no key, at its services | Nothing | No code on its path changed. |
| Each other part of a keyed booking | One claim, which in SQL is a row and up to two statements | Counted |
| A service that was never restored | Nothing. It asks its store about restores only after a second generation. | |

## What went wrong on the way

- **The audit found that a retry of a lost key was not called `Repeated`,** though it was given the first try's id.
- **An acceptor passed any service's reply to any admin,** once admins could ask. The fuzzer of hostile peers found it. A session must now have asked.
- **After every acceptor had restarted, none knew when the open epochs began.** By reading, a lost commit of those that the store's floors had passed would be a gap, and could not be repaired. The record now has the time of the closing too.
  No test shows that case: the one in which all three crash passes without the change.
- **A search waited out its whole limit under a short retention,** for epochs that had been dropped meanwhile. It now reads the catalog again as it waits.

Beside the tests, it was tried by hand with the agent and the Python library, and a PostgreSQL that was replaced under them by a base backup. That cluster was older than its retention of four minutes, and the list was rightly called complete.
A search over a full hour at the main job's rate has not been timed.

## A joined handler's id

The id is a hash of the calls' receipts, so no call can be given it. To give a handler the try's random name was considered, but no other record has that. `OnPrepare` runs a function in the same work, once the id has come with the prepare.
