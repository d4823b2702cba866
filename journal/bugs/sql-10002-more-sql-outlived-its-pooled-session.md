# sql-10002. Through a pooler, two more kinds of SQL stayed in the session

**Fixed.**

**How it showed.** After `SET local.tenant = 'north'`, or a `PREPARE` inside `DO`, the pooler's next client had that setting or statement.

**Cause.** The store took any `SET` whose next word was `local`, `transaction` or `constraints` for a brief one. And it looked for `PREPARE` and its like only at the start of a statement.

**Fix.** A word that a dot follows is a name. The commands for a session are looked for wherever settings are: in `DO`, in routines and triggers, and in strings that those may run (`outlastsTransaction`).
Code that the store cannot read does what it would in the application's own transaction there.

**Test.** `TestWhatNeedsASessionIsRefusedThroughAPoolerAndLeavesNothingThere` has eight more statements, and two more controls.

**Cost.** Through a pooler, each routine is scanned once more when the code has changed.
