# core-3105. A group that began on empty volumes admitted no service until its last member started

**Open.** The hang is fixed, but in a group that has never been whole, an emptied disk can give a name to a second store. `TestAMemberThatForgetsANameGivesItToNoOtherStore` (`internal/protocol`) shows that. The attempt to break the fix of [guard-3103](guard-3103-an-emptied-disk-gave-a-name-away.md), which caused it, found the hang.

**How it showed.** With two of three pods up, `Commit` hung.

**Cause.** Every disk of such a group is new, so each waited to meet every member.

**Fix.** A new disk offers names once it has met a majority of whom none has ever met every member. So guard-3103 remains possible in a group that has never been whole, where an emptied disk and a late one look exactly like a new group.

**Why that has no fix.** Take acceptors A, B and C.

1. B and C start on empty volumes, and A has yet to. A service starts on an empty store.
2. A and B start first, and serve that service from another store, which stops. A goes down, and B loses its volume. The rest is the same.

Everybody who runs began with nothing in both. The first history has a majority, so its requests may not be refused. The second must refuse them. To wait for A is the fix that caused the hang.

**Test.** A story of `TestOneNameHasOneStore`.

**Cost.** That case of guard-3103.

**Left to try.** As for guard-3103, a first start could need every member, or an operator's word.
