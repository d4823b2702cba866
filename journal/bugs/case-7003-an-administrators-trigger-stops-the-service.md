# case-7003. In MariaDB and MySQL, an administrator's new trigger stops a running service

**Open.** It is the price of [adopt-8](adopt-8-another-users-code-could-not-be-ended.md)'s refusal. Nothing is lost, and the error gives the remedy.

**How it showed.** A service ran under load with the guide's grants. As root, we added a trigger to a table that it never uses. On both servers it committed nothing for the 15 s until the trigger was dropped, and then went on at once.
The control, a view and a procedure with `SQL SECURITY INVOKER`, cost no transaction.

**Cause.** Every survey refuses code of another definer, and not only that of `Open`. The guide's user may not alter a table, so migrations are run by another user.

**Remedy.** Grant `CONNECTION ADMIN` and restart the service before such a migration, or name the service's user as `DEFINER`. The guide now says so.

| option | why it was not built |
| --- | --- |
| Refuse only at `Open`. | A part could hang in the new code and keep its locks, and the next restart would fail long after its cause. |
| While the store runs, refuse only the statements that name such code. | It is the better rule, and the survey already follows names to stored code. It was not tried. |

**Test.** None for a running service. `TestCodeThatTheStoreCouldNotInterruptIsRefused` has the refusal.
