# sql-16004. Some harmless triggers and routines are refused through a pooler

**Open.** The work is aborted with `ErrNeedsSession`, and no answer is wrong. It came with the refusals of `a59c2e58`, and `3970b333` took no pooler.

**How it shows.** Through PgBouncer, each of these is refused though it leaves nothing in the session:

- a statement that leads to a routine with an `EXECUTE`, if any of its strings looks like a short command, such as `'load exceeded'` or `'discard'`;
- a write to a table whose deferred trigger takes a role and gives it back, or only reads `current_setting('role')` and sets something else locally;
- a plain `SELECT` of a table whose deferred trigger takes a role.

**Cause.** The store judges by the text of the code. It cannot tell which strings an `EXECUTE` runs, or which role a trigger ends with, and a statement leads to a table if it names it.

**Workaround.** Connect directly, reword the string, or make the trigger's function `SECURITY DEFINER` with no `SET ROLE`.

**Test.** `TestATriggerThatLeavesNothingInTheSessionRunsThroughAPooler` is marked for the message and for the role that is given back. Its control has a longer message.
