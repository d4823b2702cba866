# ops-1003. `add --cancel` left the group's keys valid, and a cancelled machine joined for good

**Fixed.** Found by the outside search of the operator's commands.

**How it showed.** A forgotten folder's machine ran for three seconds. Its group was then *joining* in every acceptor's layout, and `pause` failed from then on.

**Cause.** Cancelling only took the addresses out of local files.

**Fix.** It revokes the members and publishes that, and `add` passes over a number that has been issued. When two additions collide on a number, the loser revokes only its own keys, since the winner's machines have the same names.

**Test.** `TestACancelledMachineCannotJoin` (`cmd/keelwright`).

**Cost.** A cancellation uses up a group's number, and needs a majority of each other group to exit 0.
