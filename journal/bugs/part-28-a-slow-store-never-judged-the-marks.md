# part-28. Replicas of a slow and busy store let no other in, and found no copy

**Open.** What remains is a write that takes over two seconds, which `TestANewcomerLeavesAVerySlowStoresReplicaAtWork` shows. The rest is fixed.

**How it showed.** In a review of [check-1](check-1-a-copy-served-beside-its-original.md)'s fix. With a store that took a second to answer, a second replica was never let in while the first had work.

**Cause.** A process judged the marks only when it had none left to write or read. Each rises once a second, so there was always another. A working replica then gave no verdict and found no fork.
A newcomer also waited just two seconds for a verdict that takes two writes, and then put a working replica aside.

**Fix.** A process judges between any two jobs, as if the latest counts had come a little later. Beside a live replica, a newcomer also waits twice as long as its own write took, up to two seconds more.

**Tests.** `TestReplicasOfASlowAndBusyStoreAreToldFromACopy` (`internal/protocol`), and the planted bug `marks-never-judged`.

**Cost.** After a slow write, a newcomer may wait four seconds for a replica that is connected but has lost its database. Where a write takes over two seconds, replicas can still take turns to serve.
