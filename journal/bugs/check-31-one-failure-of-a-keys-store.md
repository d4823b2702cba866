# check-31. A passing failure of a key's store made a repeat *unknown*

**Fixed, as far as it is understood.** It broke S3. The answer was honest, and a further try would have got the result.

**How it showed.** In one run of the audit's `joined-schema` (seed 3646808143), with everything mended, 3 of 2,455 calls for the results of committed bookings returned *unknown*, within the same tenth of a second. Each took about 20 ms, and had its key at the service on MariaDB.

**Cause.** When a try with a key fails, the client asks the key's service whether an earlier one committed. It took the first failure of that question for the answer, however much time the caller had.
That is inferred from the code and the record. The store's error was not recorded, and a second run, which would have logged it, passed. **Why the store failed is not known.**

**Fix.** The client asks again for a second, if the store has failed (`askAboutKey`, in `key.go`).

**Test.** `TestARepeatGetsItsResultThoughTheKeysStoreFailsForAMoment` (`internal/sdk`).

**Cost.** If the store keeps failing, *unknown* comes a second later.
