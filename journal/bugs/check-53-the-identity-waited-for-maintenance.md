# check-53. In MariaDB, a dead replica's locks outlasted five seconds while the store's tables were optimized

**How it showed.** The reader who ran the audit at 8dd6dd6e found it, in `joined-schema` (seed 4199509685). Eleven locks were held for 5.0 to 6.4 s. The outcomes were right.

**Cause.** [core-262's fix](core-262-an-exchanged-store-had-its-parts-aborted.md) reads the identity before a part is adopted. That read waited for the maintenance, which was waiting for the part.

**Fix.** It fails at once instead (`store/mysql/identity.go`), and the review then does not wait for the cluster's floors either.

| a dead replica's parts, with every table optimized | runs | freed after, s |
| --- | --: | --: |
| without core-262's check | 10 | 2.7 to 4.9 |
| with it | 8 | 3.8 to 5.8 |
| with this fix too | 10 | 2.3 to 3.3 |

**Test.** `TestTheIdentityDoesNotWaitForMaintenance` (`store/mysql`). Nobody else has tried to break the fix.

**Cost.** core-262's check is skipped during such maintenance, as whenever that read fails.
