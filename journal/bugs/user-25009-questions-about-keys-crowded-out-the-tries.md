# user-25009. An overload of keyed calls nearly stopped a PostgreSQL service

**Fixed.** No answer was wrong. It was [stress-1001](stress-1001-an-overload-of-keyed-calls.md)'s collapse, by a path that its fix missed.

**How it showed.** The search as a user at `aeb32630` offered one service more keyed calls than its connections could serve, with the database 16 ms away. The more it offered, the less committed.

| calls a second | commits a second, before, in two runs | after, in one run on a crowded machine |
| --: | --: | --: |
| 20 | 20.0 and 20.0 | 20.0 |
| 40 | 10.9 and 12.9 | 20.7 |
| 90 | 1.6 and 2.7 | 17.3 |

**Cause.** The store turned a try away with `ErrNoRoom`. Its client then asked whether the key had committed. That question waited for the same connections, got no answer if it found none, and so was repeated until it did.
Questions were shed only when the service's own room was full, which is far larger than a pool. So they took nearly all the connections.

**Fix.** While the store is full, one question at a time may wait for it (`service/crowding.go`). The others are refused as by a full service, which every client already knows: it spaces out its new work, and asks no more for a second.
A store counts as full from an `ErrNoRoom` until it begins work that nothing else waits behind, so no clock is involved. This is in the shared code, and holds for MySQL and the agent too.

**Options.** The search tried giving *unknown* with no question after every *busy*, and got 24.8 and 19.7. But a lone retry of a key that has committed would then get no answer from a store that was busy for a moment, which `TestARepeatedKeyIsAnsweredThoughItsStoreIsBusyForAMoment` demands.
A bound in each client would not hold with many clients.

**Cost.** While the store is full, most keyed calls that fail get `ErrUnknown`, as the page on overload says, where they used to get *aborted*. Open work costs one more atomic load. No message or format changes.

**Test.** `TestQuestionsAboutKeysDoNotCrowdAFullStore` (`keelwrighttest`) counts the questions that wait for a store at once. It failed before. In its control the store has room, and several must.
