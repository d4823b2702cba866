# Keys and lists after a restore

## The problem

Searches of `aeb32630` found eighteen wrong answers in `keelwright lost`, `keelwright key`, repairs and keyed retries. In one, an acceptor had restarted, the list was called complete, and 18 of 60 orders then committed twice ([user-25001](bugs/user-25001-a-restart-left-a-lost-key-free.md)). In another, the list had four commits that the store had ([ops-22004](bugs/ops-22004-a-missing-receipt-was-listed.md)).

They share a mistake. *Free*, *not committed*, *lost* and *complete* were inferred from an absence, from a wall clock or from one acceptor's memory, and the service, the client and two commands each did so in its own way. [The first design](whole-books.md) had rejected the cure, since it makes keyed work wait for an operator.

## Who may call a key free

A restore leaves a doubt in the store, as floors. It is *held* until the list is closed, has no gap, and has the key of every part, or until an operator frees it. One function, `fateOf` in `internal/service/key_fate.go`, answers for a key. A reservation only says which stores have a doubt, and the client and `keelwright key` put the same question to those.

| option | result |
| --- | --- |
| Hold the keys for as long as keys are kept | It needs no operator and no list, and stops keyed work for a day. |
| Have the reservation read the list and answer | It saves a round trip. But it opens a second piece of work while it holds one, and a slot's new owner does not have the list. |
| Refuse to move slots while the keys are held | It would have spared the inherited doubt, and made `shard add` wait for `lost`. |
| **The client asks each restored store** | Chosen. A client of `aeb32630` already asks them for copies, and takes their failure for *unknown*, so it is stopped too. |

We meant `--settle-unknown` to free the keys as well. It does not, since an operator who has compared some rows has not thereby accepted a second commit.

A copy of a key is now evidence only of a loss. The restored store judges the id in it by its fence, or by the backup's floor, which it notes during the search. So a copy that has outlasted its key is passed over.
At first a complete list made the copies needless. A list was then found short after lost disks ([fix-33003](bugs/fix-33003-a-retired-group-hid-its-lost-disks.md)), so they are always read.
A copy has no digest. An instruction has no room for one that `aeb32630` would pass over, and a client does not know a service's release. So an `Exec` that meets only a copy is told that the key has committed, and not that its own request has.

## When the doubt ends

| option | result |
| --- | --- |
| The wall clock | A jump of 26 hours freed a listed key. |
| A claim that expires as keys do | `KeepNotes` would have to age it in four stores, and a store without that method would doubt for good. |
| **An age, kept as a floor** | Chosen. A process raises it to what it read plus its own monotonic time. Floors take the highest value, so replicas count nothing twice, and it asks nothing new of a store. |

The clock is still read once, to date a restore that `aeb32630` noted. Otherwise an upgrade would bring back keys that a list had lost a year ago.

## What a list reads

A floor passes an epoch only when the store has applied all of it, and the fence above the floors says exactly what the store lacks. So a restored store holds its floors until its list is closed, and the search runs from there. A missing receipt is never listed.

The first design rejected floors because another replica can raise them. Three things now stand against that.

- No process raises a floor before its store has passed the check, so a backup that is about to be refused keeps its own. The model shows a short list without this rule.
- Holds are numbered for the whole store, so a service that shares it honours its neighbour's.
- The search looks for the receipts of the last commits below each floor. A missing one is a gap. This goes by clocks, and can only add a gap.

The hold is in the protocol, which then settles nothing either. To drop the floors in the service alone would have told the acceptors that epochs were settled in which the store could still prepare.
The search ends at the epoch that a series' own acceptor names, if that is still minting, and otherwise at the series' reach. The bound is not saved, so a second run reads a little further than the first.

## The model

[`verify/model/restores`](../verify/model/restores/model.go) has one keyed commit, two restores, a move to another cluster and the steps of a search, in 211,732 states. Each of nine weakened rules gives a second commit, a false entry or a short list. It has no copies, shards or repairs, and shares only the stages' names with the code.

## What it costs

- An ordinary booking costs nothing more. A service that passes its check asks its store for two more floors, and one more for each further name.
- After a restore, a new key waits for `keelwright lost`, which takes at least 22 seconds. It then costs one more round trip and one read for each service of the try until the doubt is over, as it did before.
- While a doubt or a hold lasts, each replica reads one floor a second for it, and raises one every 20 seconds.
- The fence grows until the list is closed, for at most a retention and a minute.
- An entry with no client holds every key until it is repaired or the keys are freed. Only a coordinator knows a commit's client, so one restart near the restore is enough for that.

## What is left

- A part's key is not saved with a majority, which would make entries with no client rare.
- A commit that an operator has forced over a presumed abort is on no list, and leaves no gap ([keys-34001](bugs/keys-34001-a-forced-commit-is-on-no-list.md)).
- Floors count only in a store that has served the service. Those that a neighbour has raised there since it left still pass for a backup's ([fix-33005](bugs/fix-33005-a-neighbours-floors-pass-for-a-backups.md)).
- After `--free-keys`, a lost key that is on no list and has no copy commits again. Nothing knows it, and the only other choice is to wait.
- The search has not been timed at the main job's rate. Its work follows the backup's age, but it reads one series at a time.
