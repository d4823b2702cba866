# guard-3101. `replace` took an active group for a joining one

**Fixed.** Found by the attack on the fixes of the commands.

**How it showed.** The older group died just as `add` activated the new one, and returned after the new one's machines had stopped. `replace` then replaced them all, and 54 told commits became unknown for good.

**Cause.** The fix for [ops-1002](ops-1002-a-half-started-group-stays.md) trusted the older groups' stage, which the activation need never reach. It was not released.

**Fix.** `add` first has a majority of each group in service save a notice on the trust list, and `replace` treats a group that has one as active. Activating the older groups first would not do, since one member passes that on before it syncs. A note in the authority's file would miss other copies of the folder. An `add` of `9d016a19` leaves no notice.

**Test.** `TestAGroupThatMayBeActiveIsNotReplacedAsAJoiningOne` (`cmd/keelwright`).

**Cost.** One entry on the trust list for each group.
