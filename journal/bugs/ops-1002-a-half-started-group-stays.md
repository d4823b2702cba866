# ops-1002. A mistyped `add` of which one machine has started cannot be undone

**Open.** Found by the outside search of the operator's tools.

**How it showed.** Two of a new group's three addresses were wrong, and the first machine was started. `add --cancel`, `replace` and `retire` each refuse, and point to another. From then on `pause` never runs its command, and `revoke` and `retire` exit with 1, though the other groups do save a revocation.

**Cause.** One started member tells the cluster of its group, as *joining*. A layout never drops a group, and has no stage for one that was abandoned.

**A fix, not yet tried.** A final stage that bars the group's activation. It must win against an `add` that runs at the same time, so it needs the model. Having the commands ignore a joining group is not safe: a group that has lost its disks shows as joining too.

**Test.** `TestAnAdditionIsCalledOffThoughOneMachineHasStarted` (`cmd/keelwright`), which is marked.
