# lang-90. A setting's whole name was taken for the beginning of another

Found by a reviewer who attacked the fix of [lang-85](lang-85-a-word-in-pieces-hid-a-reset.md).

**How it showed.** The pool had `app.zone_id`. A routine that set `app.zone` with `EXECUTE format(...)`, and then read it, was always refused.

**Cause.** [lang-85](lang-85-a-word-in-pieces-hid-a-reset.md)'s fix looked in all of the routine for a sign that the name goes on, and found one in another statement.

**Fix.** It looks only in the statement that makes the change (`goesOn`, in `store/internal/sqlwork`).

**Test.** `TestASettingIsNotTakenForTheBeginningOfAnother` (`internal/agent`).

**Cost.** None.

**Attacked** by a tester, with 6 honest routines and 127 resets through a real agent. No honest one was refused. The four resets that got through were lang-91.
