# ops-5021. `rotate` gave a replaced machine a valid key

**Fixed.** The outside search of the operator's tools suspected it from the code.

**How it showed.** After a `replace`, the example in `rotate --help` named the old machine's profile too, which stays in the cluster's folder. It got a key that `credentials` listed as good, and that `revoke --replaced` left alone. The machine was still turned away, by its generation. But `rotate-ca --finish` later refused for that key, even with `--force`.

**Cause.** A renewal took any profile that a trusted CA had issued. It must take a revoked one, since that is how a leaked key is changed.

**Fix.** It passes over a machine that the authority lists a replacement for, and a revoked member of a retired group. It says so, and fails only if no other profile is named, so that the pattern still works. A key that was made earlier must be revoked by name.

**Test.** `TestARotationGivesNoKeyToAMachineThatHasLeft` (`internal/ops/provision`).

**Cost.** None.
