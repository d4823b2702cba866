# case-7003. In MariaDB and MySQL, an administrator's new trigger stops a running service

**Fixed.** It was the price of [adopt-8](adopt-8-another-users-code-could-not-be-ended.md)'s refusal. Nothing was lost.

**How it showed.** A service ran under load with the guide's grants. As root, we added a trigger to a table that it never uses. On both servers it committed nothing for the 15 s until the trigger was dropped, and then went on at once.
The control, a view and a procedure with `SQL SECURITY INVOKER`, cost no transaction.

**Cause.** Every survey refused code of another definer, and not only that of `Open`. The guide's user may not alter a table, so migrations are run by another user.

**Fix.** Only a statement that could reach such code is refused, before it is sent, with the grant to make. The survey already follows names through views, routines and triggers, so this is one more trait. Code that the store cannot read counts as reaching all of it. A refusal has the survey confirmed, so it ends when the code is dropped, even if nothing comes to a vote.

`Open` still refuses, but only until this release has opened the database once. So an upgrade stops at its first replica, and not on live traffic, and no later restart fails.

| option | why not |
| --- | --- |
| Refuse only at `Open`. | A part could hang in the new code and keep its locks, and the next restart would fail long after its cause. |
| Refuse the statements, and every `Open` too. | That restart would still fail, and leave its held parts. |
| Never refuse at `Open`. | Statements that the last release ran would begin to fail in the middle of an upgrade. |

**Tests.** `TestAnAdministratorsCodeStopsOnlyTheStatementsThatCouldReachIt`, and `TestCodeThatTheStoreCouldNotInterruptIsRefused` for the upgrade.

**Cost.** It goes by words, so any write that names the trigger's table is refused, whichever event the trigger is for. So is a statement with a column that has such a routine's name.
