# core-2103. A service of the earlier release stopped for a neighbour's parts

**Fixed.**

**How it showed.** An attack on the fix of [core-1001](core-1001-a-neighbours-floor-hid-a-loss.md), which caused it. Two services had stores that were copied from one. When one crashed, the other, at `9d016a19`, stopped and needed a word.

**Cause.** That release takes every listed part for its own.

**Fix.** A post says that its sender knows better, in a field that earlier releases leave unset. Only such a process is listed its neighbours' parts.

**Test.** Such a service is now refused altogether: `TestProgramsFromBeforeTheReleaseAreRefused` (`verify/e2e/upgrade`).

**Cost.** core-1001 remains in a store until all of its services are upgraded.
