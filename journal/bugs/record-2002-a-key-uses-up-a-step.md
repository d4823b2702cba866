# record-2002. With a key at the same service, `Run` allows only 255 steps

**Fixed.** Found by the second outside check of the clients' record.

**How it showed.** All 256 steps succeeded, and the try then aborted for calling the service too often.

**Cause.** The key's reservation counted against `steps.MaxCalls`.

**Fix.** It may be one more.

**Test.** `TestAKeyUsesUpNoStepOfItsService` (`keelwrighttest`).
