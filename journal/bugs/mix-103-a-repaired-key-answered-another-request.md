# mix-103. A repaired key answered for another request

**Fixed.**

**How it showed.** After a repair, a request with the same key and another fingerprint or other payloads returned no error, with `Repeated` and the first request's id. Nothing of it had been applied.

**Cause.** The repair wrote the key's record without the digest of its request, which only the lost record had.

**Fix.** The coordinator notes the digest beside the key, in version 3 of the record of rosters. The list carries it to the repair.

**Test.** `TestARepairedKeyKnowsItsRequest`.

**Cost.** Up to 17 bytes for each keyed commit, in its coordinator's archive.
