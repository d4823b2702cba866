# ops-1002. A mistyped `add` of which one machine has started cannot be undone

**Fixed.** Found by the outside search of the operator's tools.

**How it showed.** Two of a new group's three addresses were wrong, and the first machine was started. `add --cancel`, `replace` and `retire` each refuse, and point to another. From then on `pause` never runs its command, and `revoke` and `retire` exit with 1, though the other groups do save a revocation.

**Cause.** One started member tells the cluster of its group, as *joining*. A layout never drops a group, and has no stage for one that was abandoned.

**Fix.** `replace` gives a silent member's place to another machine without the group's own majority, if a sound majority of every group in service says that it is still joining. Those groups save the replacement. `add` can then finish, and the refusal of `--cancel` says so.

We considered two other ways. A final stage that bars the activation would need a new format, and must win against an `add` that runs at the same time. Having the commands ignore a joining group is not safe, since a group that has lost its disks calls itself joining too.
The first version missed an activation that had reached only the new group, which is [guard-3101](guard-3101-an-active-group-was-replaced-as-joining.md).

**Test.** `TestAMistypedAdditionIsFinishedOnceOneMachineHasStarted` (`cmd/keelwright`). It takes the place of a marked test that demanded `--cancel` as the way out.

**Cost.** The operator needs somewhere to run the replacements, which may be other ports of the same machines.
