# lang-9004. The console said only "aborted" of a key that had committed

**Fixed.**

**How it showed.** A booking committed with a key, and the acceptors restarted. Its repeat was declined, found the key, and was told of the commit. A search for the key then said "aborted: no service applies its part".

**Cause.** The search shows a key's commit, or else its newest try. The acceptors keep both only in memory, and under load they keep failures for much longer than commits.

**Fix.** An abort that was found by its key says that it is one try, and names `keelwright key`, which asks the key's store.

**What remains.** The console does not ask the store itself, since it is not told the key's client.

**Test.** The console's test in `cmd/keelwright/console_use_test.go` looks for those words.
