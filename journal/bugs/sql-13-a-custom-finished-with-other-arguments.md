# sql-13. A replica finished a `Custom` with the wrong arguments

**How it showed.** A release added an argument under the same name. A held charge of 100 committed, and the balance did not change.

**Cause.** A replica compared only the names of declarations.

**Fix.** Each use is saved with a hash of what gives its arguments their meaning: their types, `Reserve`, and any statement that is the first to use one. A replica with another hash leaves the part held, and says why (`checkUse`, in `effect.go`).
Types alone would miss two texts that change places. A hash of every statement would keep a faulty `Confirm` from being mended. For the cases in between, `Custom.Replaces` lets a release say which versions it can finish.

**Tests.** `TestAReplicaDoesNotFinishAPartWithOtherArguments`, `TestAReplicaDoesNotFinishAPartWhoseArgumentsMeanSomethingElse` and `TestAPartThatAnEarlierReleaseReservedIsFinished` (`store/postgres/reserve`).

**Cost.** Ten bytes for each use. A harmless edit of `Reserve` now needs a new name or `Replaces`. For a part that an earlier build reserved, only the number of arguments is compared.
