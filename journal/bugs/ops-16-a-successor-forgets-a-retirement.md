# ops-16. A successor that lost every disk forgot the retirement, and a part could not be forced

**How it showed.** In about one seed in a hundred of `TestRandomSchedules` with many bad disks. A group retired and was switched off while a service held one of its parts. Then every disk that knew of the retirement was lost.
No acceptor answered for that part, and `force` was refused, so its locks stayed held.

**Cause.** That a group had retired, and into which, was saved only on the acceptors' disks. Only its own members could say so, and they were gone.

**Fix.** `retire` copies the group's word into the authority's file. Run again, it repeats that to the acceptors, and so does `add`, which such a group needs anyway. `force` says so when it is refused for this.
An acceptor takes it only about an older group, none of whose members is connected.

**Tests.** `TestAPartCanBeForcedOnceItsGroupsSuccessorHasLostEveryDisk` and `TestAnOperatorCannotSpeakForAGroupThatRuns` (`internal/protocol`), and `TestRetiringAgainRemindsASuccessorThatHasLostEveryDisk` (`internal/server`). The random schedules no longer excuse such a part.

**Cost.** A new table in the authority's file, which earlier builds do not read. An admin who writes to the API by hand can now declare a group retired while it is out of reach.

**Rejected.** The acceptors' profiles are on their own machines, where `retire` cannot reach them.
