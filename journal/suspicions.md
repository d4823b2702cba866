# Suspicions from reading the code

The review of `df0bf7a` noted some things that it had read in the code, and had not shown with a test. This is what became of each. An id is a file in [bugs](bugs/README.md).

| suspicion | what became of it |
| --- | --- |
| `force` reports success too soon, races with a decision, or can be given both ways | ops-4 |
| `force` overlooks an outcome in a spilled epoch | ops-6 |
| a restarted member of a Helm cluster is not ready while another is down | core-10 |
| archives fill the disks while an acceptor is away | record-5 |
| an archive in a later Pebble format is deleted | ops-3 |
| the archive loses its tables when its manifest is damaged | disk-11 |
| a copy made inside a service drops Pebble's lock | disk-7, by reading |
| `replace` is refused while a successor copies | ops-11 |
| a killed `issue` or `rotate` leaves the ledger wrong | ops-12 |
| `revoke HOLDER` from an old copy misses a later key | ops-5 |
| sixteen credentials fill a listener | check-4 |
| 256 calls wait behind each slow one | join-19 |
| Java takes a receipt before the body | lang-3 |
| a second database under one name vetoes or confirms for the first | part-1 |
| `Await` returns nil for a result that has expired | part-10 |
| `Await` and `ReadYourWrites` confirm a part that a restored store has lost | part-6 |
| a ticket can be cut back | join-18 |
| the relay never tries a smaller batch | join-20 |
| `lastval()` gives another connection's id | lang-15 |
| strangers fill the proxy | lang-16 |
| a lookup waits behind the agent | record-8 |
| a connection from before the transaction commits at once | record-1 |
| a pool's `search_path` or isolation level is dropped | record-2 |
| the booking example takes a negative charge | part-4 |
| two parts pass each other's floor | part-7 |
| the five about the reservation store | sql-30 to sql-34 |
| MariaDB's session variables pass on | sql-18 |
| a handler in `SLEEP()` stalls | record-7 |
| restarted agents were slow to connect | record-9 |
| a service has more stranded parts than its credential may recover | check-5 |
| a slow but healthy service is refused | record-4 |

Three are true, and were judged by reading to break no promise:

- **An acceptor whose disk is full cannot free its own garbage.** It loses nothing, and starts once it has room. It counts as a machine that is down, and record-5 keeps the disks that a majority needs from filling.
- **`/readyz` passes while lists are missing.** The acceptor does serve then. A restart is not a bad disk, and after a lost one the guides say to go by `status`.
- **A key's two rows expire separately.** That is after the retention, when nothing more is promised of the key. In between a try is declined or waits, and nothing commits twice.
