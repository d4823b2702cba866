# case-1003. The guide's backup of MariaDB and MySQL could not be restored

**Fixed.** The outside search of the guides' cases found it. The guide said to note the binary log's position in a pause, and replay the log up to there. On a dump made under load, the replay stopped with `XAER_NOTA`, and with `--force` it lost commits.

**Cause.** The server logs a part's rows at `XA PREPARE`. One that is held as the dump begins is neither in the dump nor in the log after it. No test ran the recipe.

**Fix.** The recipe replays no log. It begins a dump of each database in the pause, which ends once each has its snapshot.
To keep the replay on such a dump was rejected, since a crash of MariaDB spoils the log too ([case-1010](case-1010-a-crash-spoils-the-binary-log.md)).

**Cost.** In MariaDB, each point to restore to is a whole dump. MySQL has since got a recipe that replays its log onto a dump from a pause, which `TestARestoredStoreIsRepairedToWholeBooks` runs from the page.

**Test.** `TestTheGuidesBackupRestoresToBooksThatAgree` runs the page's own commands on PostgreSQL, MariaDB and MySQL, under load, with crashes before and after the backup.
The search's scripts follow the old recipe, so this test takes their place.
