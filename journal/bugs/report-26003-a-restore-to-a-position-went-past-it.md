# report-26003. The guide's restore of MySQL to a position replayed past it, and exited 0

**Fixed.** The search of public reports at `aeb32630` found it.

**How it showed.** A restore to just before a mistaken `UPDATE` replayed the mistake, if the server had begun another binary log since.

**Cause.** `mysqlbinlog` applies `--stop-position` to the last file that it is given, and the recipe gave it every file. More widely, the guide's recipes checked no input, and their pipes hid every failure but the last.

**Fix.** The recipe takes the position's log. It writes the whole replay to a file first, and loads nothing unless the dump is complete, every log between is there and was closed, and the replay reaches the point.
The other recipes had the same mistake. The one that rolls back held parts, and the one that loads the dumps, now stop at their first error. `begin-dumps.sh` ends the pause at once if a dump cannot begin.

**Test.** `TestTheGuideRestoresMySQLToThePointOrFails` (`verify/docs`) runs the script as written on MySQL 8.0.33 and 9.6, after 800 concurrent bookings in three logs, with a crash. It compares the rows for a position and for two times, and wants an error and an empty server from 14 bad inputs. One is a dump of MariaDB, whose log [cannot be replayed](case-1010-a-crash-spoils-the-binary-log.md).
`TestTheGuidesBackupRestoresToBooksThatAgree` now runs on the oldest and the newest of each server, gives the shell no `-e`, and makes one step of each recipe fail.

**Cost.** The replay needs room for `replay.sql`, and GNU's `date` and `sort`. A time in the future replays the logs that are there, since nothing shows that a later one exists.
