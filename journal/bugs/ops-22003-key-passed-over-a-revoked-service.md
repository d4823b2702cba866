# ops-22003. `keelwright key` said "not committed" while the key's service was revoked

**Fixed.** The search of the operator's tools at `aeb32630` found it.

**How it showed.** The key had committed, as the command said before the revocation and after the new credential.

**Cause.** A store that was revoked and not connected was left out.

**Fix.** It is asked like any other, unless the operator names it with `--without`. The names still come from the acceptors' status, so a service that all have forgotten is not asked.

**Test.** `TestKeySaysWhetherAKeyHasCommitted` (`verify/e2e/restore`).

**Cost.** A service that is gone for good must be named.
