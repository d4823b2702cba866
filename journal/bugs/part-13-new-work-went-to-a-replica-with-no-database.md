# part-13. New transactions went to a replica that had lost its database

**How it showed.** It was left over from [outside-2](outside-2-sick-replica.md). Beside a healthy replica, half of a service's transactions aborted for as long as the other could not reach its database.

**Cause.** The acceptors knew only whether a replica answered them.

**Fix.** A replica says that it is failing when its review of the store fails, or has taken a second. The acceptors then give it new transactions and calls only if no other replica answers.

**Test.** `TestNewTransactionsAvoidAReplicaThatHasLostItsDatabase` (`keelwrighttest`), with calls that fail and calls that hang.

**Cost.** One field in a message. Transactions still abort there for up to a second and a half.
