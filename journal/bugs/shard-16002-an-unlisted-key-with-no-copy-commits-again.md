# shard-16002. A lost key with no copy in reach commits again until it is listed

**Open.** It is a wrong answer. The guide to restoring warned of it, and the known issues did not count it.

**How it shows.** A store that keeps a key is restored, and a client retries before `keelwright lost` has run. The retry commits under a new id, and a service that has lost nothing may apply the work twice. The test runs the first of these cases, and the others are from the guide.

- The work's slot has moved to another shard. A key's copy stays behind, since its name shows no slot.
- The transaction's other services are plain stores, or were restored too.
- It had no other service. The restored store then has the work once, but the key has had two ids.

**Cause.** A restored store calls a key free with a doubt, and the client believes that if none of the try's services has a copy. Only the list of lost parts has every key, and an operator makes that.

**The rule that would close it** is to call no key free until the store has been listed. It was rejected. A restored service would take no keyed work until an operator had run a command, which `3970b333` does not ask for, and a list cannot always be complete.

**Workaround.** Keep clients from retrying until `keelwright lost` has run.

**Test.** `TestALostKeyCommitsOnceThoughItsCopyStaysBehindTheWork` is marked. Its control moves no slot.
