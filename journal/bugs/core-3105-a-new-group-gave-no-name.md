# core-3105. A group that began on empty volumes admitted no service until its last member started

**Open.** The hang is fixed, but in a group that has never been whole, an emptied disk can give a name to a second store. `TestAMemberThatForgetsANameGivesItToNoOtherStore` (`internal/protocol`) shows that. The attempt to break the fix of [guard-3103](guard-3103-an-emptied-disk-gave-a-name-away.md), which caused it, found the hang.

**How it showed.** With two of three pods up, `Commit` hung.

**Cause.** Every disk of such a group is new, so each waited to meet every member.

**Fix.** A new disk offers names once it has met a majority of whom none has ever met every member. So guard-3103 remains possible in a group that has never been whole, where an emptied disk and a late one look exactly like a new group.

**Why that has no fix.** Everybody who runs began with nothing, whether the group is new or a member has served another store and then lost its volume. To wait for the last member is the fix that caused the hang, and it was tried again with an operator's word as the way out.
[The argument](../a-first-start-needs-only-a-majority.md) has the two histories, and `TestASecondStoreLooksLikeAFirstStart` plays them.

**Test.** A story of `TestOneNameHasOneStore`.

**Cost.** That case of guard-3103.
