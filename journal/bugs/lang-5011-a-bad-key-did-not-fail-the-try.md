# lang-5011. A joined call with a bad shard key was left out, and the rest committed

**Fixed.** A reading of the libraries found it.

**How it showed.** In Python, a call whose `keelwright_by` was empty or no string raised `TypeError`. A function that caught that committed without the call. So did one that gave something else for its handle, and in Java one whose `KeelwrightInterceptor` got no key from its function.

**Cause.** The error came before the agent had heard of the call, and the library did not fail the try itself.

**Fix.** It does now. TypeScript's `tx.fetch` already did, and in Go a shard refuses a call with no key. An application's own call of `by` is still only an expression that may throw, since no call has begun.

**Tests.** `test_a_call_with_a_bad_key_or_handle_aborts_though_its_error_is_ignored` and `aCallWithABadKeyAbortsThoughItsErrorIsIgnored`.
