# core-3105. A group that began on empty volumes admitted no service until its last member started

**Fixed.** The attempt to break the first fix of [guard-3103](guard-3103-an-emptied-disk-gave-a-name-away.md), which caused it, found the hang.

**How it showed.** With two of three pods up, `Commit` hung.

**Cause.** Every disk of such a group is new, so each waited to meet every member.

**The first fix** let a new disk offer names once it had met a majority of whom none had ever met every member. An emptied disk and a late one look exactly like that, so a second store could still take a name.

**Fix.** A majority admits the store, which begins work once [a wide quorum has saved its name](../a-name-takes-a-wide-quorum.md). Until the last pod is up, `Commit` is aborted, with an error that names that acceptor.

**Tests.** `TestAMemberThatForgetsANameGivesItToNoOtherStore` (`internal/protocol`) and `TestANewServiceSaysWhichAcceptorItWaitsForAndWaitsOnlyOnce` (`internal/server`).
