# limit-14. A different request under a used key succeeded, and nothing of it was applied

**Fixed.** Found by the outside search of the documents' warnings.

**How it showed.** `Exec` with other payloads and a further service returned nil with `Repeated`, exactly as a true retry does.

**Cause.** The key's record had nothing of the request.

**Fix.** The record has 16 bytes of a digest of `Exec`'s services and payloads, in any order and at whichever shards. A repeat that differs gets `ErrKeyReused`. That comes in an `UnknownError`, since any other error says that the key is free, and with a zero id, since a lookup of the first try's would say *committed*.

The digest is a value under a name that no service can have. A new field would have made a client of `9d016a19` answer *unknown* to every repeat during a rolling upgrade. This way it only sees one more value.
A record with no digest, from `Run` or from that release, is compared by its services alone. `Run` has no request to compare: two true tries may make different calls, since each reads other values.

**Test.** `TestAnotherRequestUnderAUsedKeyIsRefused` (`keelwrighttest`).

**Cost.** 26 bytes for each key, and a hash of the payloads. A retry must now repeat its payloads byte for byte.
