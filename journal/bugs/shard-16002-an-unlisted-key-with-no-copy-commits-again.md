# shard-16002. A lost key with no copy in reach commits again until it is listed

**Fixed.** It was a wrong answer. The guide to restoring warned of it, and the known issues did not count it.

**How it shows.** A store that keeps a key is restored, and a client retries before `keelwright lost` has run. The retry commits under a new id, and a service that has lost nothing may apply the work twice. The test runs the first of these cases, and the others are from the guide.

- The work's slot has moved to another shard. A key's copy stays behind, since its name shows no slot.
- The transaction's other services are plain stores, or were restored too.
- It had no other service. The restored store then has the work once, but the key has had two ids.

**Cause.** A restored store calls a key free with a doubt, and the client believes that if none of the try's services has a copy. Only the list of lost parts has every key, and an operator makes that.

**Fix.** A restored store calls no key free until it has been listed, or an operator has freed its keys. That rule had been rejected for `aeb32630`, since keyed work then waits for a command. [The rules for keys](../keys-after-a-restore.md) say why it was taken up.

**Test.** `TestALostKeyCommitsOnceThoughItsCopyStaysBehindTheWork` and `TestALostKeyCommitsOnceAtANewOwnerWhileItsFormerOwnerHoldsItsKeys` (`verify/e2e/shards`), and `TestNoKeyIsFreeUntilTheListHasEveryLostOne` (`verify/e2e/restore`).

**Cost.** New keys wait for `keelwright lost`.
