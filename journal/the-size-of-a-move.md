# The size of a move

## The problem

The audit's `mariadb-shards-kills` (3473046056) had never passed, because its moves took so long that the record outgrew its lookups.
On three full cores, a move took 1 to 4 slots and mostly kept them closed for 1.5 to 3 s, whatever their number. After about four minutes, 160 of the first 512 had moved.

The command halved its moves if copying took over 200 ms, and counted the whole transaction of any page over 4 KiB as copying. At a busy store an empty transaction takes longer than that.
So moves shrank until their pages were under 4 KiB. Rows kept coming meanwhile, which made that ever fewer slots.

## What changed

| change | what it saves |
| --- | --- |
| A move may spend as long on copying as on its other transactions, between 0.1 and 1 s. It halves at twice that, or after a failure. | Moves grew to 8 to 32 slots. |
| A page that has room goes on from the rows to the keys. | A small move is closed for four transactions, and was for six. |
| MariaDB's drain polls the parts that it waits for, by key. | Each poll had scanned the fence's 9,000 rows three times. |

With all three, the same seed moved all 853 slots in under four minutes, faults included. Moves of 32 slots were closed for 0.6 to 2.9 s. These are single runs on a shared machine, and the changes were not timed apart.
A larger fixed limit would have done for this run, but would keep an idle store's large slots closed for longer than they need be.
