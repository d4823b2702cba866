# ops-1006. A used generation gave another service's name to the wrong store

**Fixed.**

**How it showed.** The outside search of the operator's tools left the setting in place, and started that store with another service's profile. It took the name from a healthy service.

**Cause.** The word was a bare counter, so it was given in advance for every name with a lower one.

**Fix.** A refusal draws nine digits, and notes them in the refused store for those services and that cluster. A number counts only where its note is. A hash of the store's identity would not do, since every copy has the same. Other numbers are ignored and not refused, so that a deployment with an old setting still starts. For a store that is served, the bare count has the log name the word.

**Test.** `TestAWordServesOnlyTheStoreAndServiceThatWereRefused`.

**Cost.** Scripts must read the number from the refusal. The refused store must be writable, and must last until the second start.
