# sql-1019. One part's setting reached the other parts of its batch

**Fixed.**

**Found by** the outside search of the SQL stores.

**How it showed.** One `Custom` named its clerk with `set_config('app.clerk', $2, true)`. Up to half of the rows of other transactions were committed with that clerk.

**Cause.** A batch is one database transaction, and nothing put a setting back.

**Fix.** Each batch asks whether it may run the application's code, and whether any such code makes a setting. If so its parts go one by one, and the settings are put back after each (`settings.sql`). A batch during which such code first appears is rolled back and tried again.

- `RESET ALL` needs no names, and was the first fix. It caused [sql-2104](sql-2104-a-batch-erased-a-poolers-setting.md).
- To refuse such code would refuse the usual way of filling audit columns.
- To reset after every part, with no look at the code, would send every `Custom` and trigger through one by one, since a trigger runs within a statement for several parts.

A routine in C cannot be read, so a setting that only it makes is still not seen.

**Tests.** `TestAPartsSettingReachesNoOtherPart` and `TestTheSessionKeepsItsOwnSettingsWhenAPartsAreUndone` (`store/postgres/reserve`).

**Cost.** Each batch reads the application's routines once more. Where one of them makes a setting, parts that run any of the application's code lose the gain of sharing a statement, though they still share a flush.
