# guard-2101. `add --cancel` revoked a group that became active while it ran

**Fixed.** Found by the attack on the fixes of credentials and commands.

**How it showed.** The machines came up during its survey, and an `add` that still waited activated them. Services that restarted then refused all work.

**Cause.** [ops-1003's fix](ops-1003-a-cancelled-machine-joined.md) revoked on a survey that was one time-out old.

**Fix.** A cancellation withdraws the group, looks again, and only then revokes. `add` activates no group that is withdrawn from its folder. A machine that starts between the second look and the publication still leaves a group *joining*, as in [ops-1002](ops-1002-a-half-started-group-stays.md).

**Test.** `TestAGroupThatIsBeingCancelledIsNotActivated` (`cmd/keelwright`).

**Cost.** One more survey.
