# fix-33201. A move still set off a deferred trigger, or a rule

**Fixed.** It was found by the attack on [ops-32003](ops-32003-a-move-set-off-a-trigger.md)'s fix, which had missed it.

**How it showed.** `shard add` exited 0, and 179 free seats became 191 or 167 by a deferred trigger, and 185 by a rule.

**Cause.** A deferred trigger runs after the written rows are counted, and nothing looked for rules.

**Fix.** A rule counts as a trigger. A deferrable trigger that knows nothing of moves is refused at once. To run it early could have failed a check that holds only at the end.

**Test.** The cases `deferred` and `a rule` of `TestAMoveSetsOffNoTriggerThatChangesARowWhichStays`.

**Cost.** A deferrable trigger that only checks must name `keelwright.moving` too.
