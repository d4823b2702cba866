# check-7003. In PostgreSQL, the local setting of a routine that cannot be read lasts until the vote

**A limit.** Verdict of a second reading (model-labelled): a trade-off. The server lists no custom setting, so the store could only refuse every further database transaction that follows any routine in C.
Its test is `TestALocalSettingThatOnlyItsReaderNamesDoesNotReachIt` (`store/postgres`). It shows what is detected, and none shows the wrong answer.

[The design](../real-session.md#what-is-left-and-why) has the argument.
