# ops-5009. `rejoin` takes a stale profile if no peer can answer

**Fixed.** The search of the operator's tools found it, and saw no harm.

**How it showed.** The only peer ran `9d016a19`, which cannot answer. The acceptor then learned the layout from its peers, and all 446 bookings were right.

**Cause.** A stale profile and a current one look the same while nobody answers. To refuse both would leave no way back for a group that has lost most of its disks.

**Fix.** `rejoin` refuses until a peer answers, or it is given the authority. It then saves the authority's revocations, and refuses a profile that lacks a replacement.

**What is left** is [guard-5](guard-5-a-revoked-key-and-a-new-disk.md): the peer that answers may be the thief.

**Test.** `TestRejoinNeedsAPeerOrTheAuthorityToVouchForItsProfile` (`cmd/keelwright`).
