# lang-3008. A commit was never applied if its trial had passed on a setting that `Reserve` made

**Fixed.**

**Found by** the third outside search of the libraries and stores.

**How it showed.** `Reserve` named a clerk, and the default of the same part's `Insert` read that. The part voted yes, and its commit failed at every try.

**Cause.** The trials ran before the settings were put back.

**Fix.** If a part has made a setting, or may have under a built name, the store puts it back and tries both outcomes in full. To move the existing trials would refuse a part whose `Confirm` makes the setting again, since those leave `Confirm` out.

**Test.** `TestNoVoteRestsOnASettingThatTheCommitWillLack` (`store/postgres/reserve`).

**Cost.** Such a part runs its `Confirm` and its `Cancel` once more, and rolls them back.
