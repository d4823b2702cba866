# record-30005. After a repair, a repeat of a keyed `Run` succeeded without its other services' values

**Open.** Found by the recorded runs at aeb32630.

**How it showed.** A keyed `Run` had steps at two services. The one that kept the key was restored, and repaired as the guide says. A repeat then returned nil, `Repeated` and the first id, but `Values` lacked the result of the service that had lost nothing. The guide to steps tells callers to take their answer from there. It showed in every run. The same order by `Exec` got both values.

**Cause.** A `Run`'s values are kept only in the key's record. `completeRepair` (`service/repair.go`) makes a new record from the repair's own values, and a repair may call no other service. Nothing marks that record as partial.

**A fix** would be to mark it, and to answer its repeats with an `UnappliedError` that names each service with a part and no value. It was not tried.

**Test.** `TestARepeatAfterARepairSucceedsOnlyWithEveryValue` (`verify/e2e/restore`), which is expected to fail.
