# ops-16. A successor that loses every disk forgets the retirement, and a part cannot be forced

**Open.**

**How it showed.** In about one seed in a hundred of `TestRandomSchedules` with many bad disks. A group retired and was switched off while a service held one of its parts. Then every disk that knew of the retirement was lost.
No acceptor answered for that part, and `force` was refused, so its locks stayed held.

**Cause.** That a group has retired, and into which, is saved only on the acceptors' disks. Only its own members may say so, and they are gone.

**Test.** `TestAPartCanBeForcedOnceItsGroupsSuccessorHasLostEveryDisk` (`internal/protocol`), which is expected to fail. The random schedules excuse such a part, and no other.

**Left to try.** Have `retire` write the retirement into the acceptors' profiles, or let an operator state it again. Neither has been attempted.
