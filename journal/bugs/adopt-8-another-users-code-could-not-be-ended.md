# adopt-8. With the guide's grants, a part that hung in another user's procedure kept its locks

**Refused.** It showed as soon as `TestRowsAreFreeWithin5sOfAReplicaThatFailsInAStatement` ran as the guide's user, and not as root ([adopt-7](adopt-7-mysql-crashes-if-it-detaches-votes.md)). In MariaDB and MySQL alike, all three faults in a procedure left the row locked after five seconds.

**Cause.** A session that runs a routine or a trigger belongs to its definer meanwhile. `KILL` then fails with error 1095, "You are not owner of thread", unless the user has `CONNECTION ADMIN`. We saw that on both servers, for root and for an ordinary definer.

| option | why not |
| --- | --- |
| Always ask for the privilege. | In MySQL it also lets the service write to a read-only server, and most services have no such code. |
| Refuse each statement that names such code. | An upgrade would fail on live traffic, and not at `Open`. |
| The survey asks for it if the service's database has such code. | Chosen. Once a database has been opened, only the statements that could reach the code are refused ([case-7003](case-7003-an-administrators-trigger-stops-the-service.md)). |

**What remains.** The survey does not ask for it on account of code in another database, which may be any other service's.

**Tests.** That one, with the grant, and `TestCodeThatTheStoreCouldNotInterruptIsRefused`.

**Cost.** Two queries in each survey.

No marked test shows what is open yet.
