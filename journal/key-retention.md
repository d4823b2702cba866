# Keys and results outlast outcomes

**Problem.** Idempotency keys and results were kept for the cluster's retention, which is an hour by default. An order that was retried the next morning booked twice.
To raise that retention to a day would cost each acceptor 62 GB at 30,000 bookings a second.

**A service now keeps them for a day, or for as long as `WithKeyRetention` says.** A retry needs no acceptor's memory: the key's claim has the first id, and a result is committed with its part.
So a service gives a result whose receipt has gone, and `Await` takes a result that is not empty as proof of a commit whose outcome has expired.

| option | verdict |
| --- | --- |
| Keep all that `ExpireClaims` drops for a day | Every part leaves a receipt. At 150,000 parts a second that is 104 GB in the SQL stores, and more in the embedded one. |
| A second argument, or an optional interface | The first breaks every store. A store that wraps another would hide the second. |
| **Pass the longer time, and put both in the context** | Chosen. A store that knows nothing of it keeps its receipts longer, which is safe. |
| In SQL, delete receipts and claims separately | The first would step over a day of claims every minute, or need a new index and so a migration. |
| **In SQL, stamp a claim ahead by its retention** | Chosen. One index serves both, and `28b0bb78` respects the stamp. A key stays for the sum of the two retentions, and a change applies only to later keys. |

A row of receipts now ends its key with the word `receipts`. An earlier one that has no stamp yet is taken for a claim. While a replica of `28b0bb78` runs, it may stamp a key for the cluster's retention alone.

**On disk.** 200,000 empty claims took 160 bytes each in PostgreSQL 15, with both indexes. A key has two rows, with the client's name, the id and the values, so about 400 bytes and its values. That is 3.5 GB for a day of 100 keys a second.
The other stores were not measured.

**Tests.** `TestARetryIsAnsweredAfterTheAcceptorsHaveForgottenTheOutcome` (`internal/sdk`), and each store's test that receipts expire.
