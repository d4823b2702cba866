# ops-22011. A revocation from an older copy of the authority failed while one newer acceptor was down

**Fixed.** The credential was revoked all the same.

**How it showed.** The search of the operator's tools at `aeb32630` used a copy of `authority.toml` from before an `add`, with one of the added group's three acceptors stopped. `revoke` exited 1 with "no majority of group 1 has saved it", in 3 runs of 3.

**Cause.** `majorityWithout` took the group's size from the file, where it was 0. `rotate-ca --finish` asks the same function.

**Fix.** If the file does not know a group, its size is the number of its members that were asked. The acceptors tell of whole groups, so that is all of them. It costs nothing.

**Test.** `TestAnOlderCopyOfTheAuthorityRevokesWhileAMemberOfANewerGroupIsDown` (`cmd/keelwright`) failed before. With two of the three down, `revoke` must still fail.
