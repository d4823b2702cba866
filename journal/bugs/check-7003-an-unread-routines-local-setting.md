# check-7003. In PostgreSQL, the local setting of a routine that cannot be read lasts until the vote

**Open,** since a fix is left to try: the store could refuse a further transaction after such a routine. It had been called a limit. Verdict of a second reading (model-labelled): a trade-off. The server lists no custom setting, so the store could only refuse every further database transaction that follows any routine in C.
Its test is `TestALocalSettingThatOnlyItsReaderNamesDoesNotReachIt` (`store/postgres`). It shows what is detected. `TestAnUnreadRoutinesLocalSettingEndsWithItsStatement` shows the wrong answer, and is expected to fail.

[The design](../real-session.md#what-is-left-and-why) has the argument.

**Exactly what remains.** A local setting that no text shows lasts until the vote if no text shows what reads it either, and a setting for the session can be taken for a local one of the same name that the transaction also makes. That needs a routine which the store cannot read: one in another language than SQL or PL/pgSQL that is declared not to be volatile, or one that is made, run and dropped again within a few seconds.
