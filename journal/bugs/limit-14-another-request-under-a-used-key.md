# limit-14. A different request under a used key succeeded, and nothing of it was applied

**Fixed.** Found by the outside search of the documents' warnings.

**How it showed.** `Exec` with other payloads and a further service returned nil with `Repeated`, exactly as a true retry does.

**Cause.** The key's record had nothing of the request.

**Fix.** The record has 16 bytes of a digest of `Exec`'s services and payloads, in any order and at whichever shards. A repeat that differs gets `ErrKeyReused`. That comes in an `UnknownError`, since any other error says that the key is free, and with a zero id, since a lookup of the first try's would say *committed*.

A client of an earlier release must read the same result during a rolling upgrade. A new field would have made it answer *unknown* to every repeat. Our first fix used a value under a reserved name, and the test of upgrades found that value in such a client's result.
So the digest goes as a value of the first service, followed by an empty one, which that service's real result replaces.
A record of `Run` is compared by its services alone, and one of an earlier release's `Exec` not at all. `Run` has no request to compare: two true tries may make different calls, since each reads other values.

**Test.** `TestAnotherRequestUnderAUsedKeyIsRefused` (`keelwrighttest`).

**Cost.** About 35 bytes for each key, and a hash of the payloads. A retry must now repeat its payloads byte for byte.
