# record-2002. With a key at the same service, `Run` allows only 255 steps

**Open.** Found by the second outside check of the clients' record. `TestAKeyUsesUpNoStepOfItsService` (`keelwrighttest`) shows it.

**How it showed.** All 256 steps succeeded, and the try then aborted for calling the service too often.

**Cause.** The key's reservation counts against `steps.MaxCalls`.

**Not yet tried.** Allow one more call if it is the reservation.
