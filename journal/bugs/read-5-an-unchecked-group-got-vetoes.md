# read-5. A store could veto a lost part for a group that had not checked it

**Fixed.**

**How it showed.** The design review delivered one group's inquiry after only the other had admitted the store.

**Cause.** Admission was not kept by group.

**Fix.** A group's inquiries, questions and floors reach the store only after that group's own check.

**Tests.** `TestAStoreAnswersOnlyTheGroupsThatHaveCheckedIt`, and the planted bug `unchecked-group-answered`.

**Cost.** A new process must reach a group's majority before it answers any of its members.
