# lang-111. In TypeScript, one probe that hung stopped a pool for good

**How it showed.** For 3 s a balancer gave new connections no answer. None of the 180 transactions in the next 36 s committed. The fix of lang-102 had made this likely. Found by a tester who attacked that fix, on real processes.

**Cause.** Every borrower waited for the one probe, and `pg` has no time limits by default.

**Fix.** A probe is shared for two seconds, and then the next borrower starts another. Its connection is closed after ten. All 180 commit. Python has the same two seconds (lang-113), and Java shares no probe.

**Test.** "a probe that gets no answer does not stop the pool's later transactions, and is closed".

**Cost.** Transactions that joined the lost probe still abort: ten did in that run. To give them the last answer would have brought lang-102 back after a quiet spell. A pool whose set-up takes over ten seconds cannot be used in a transaction.

**Attacked** by a tester. After a hung probe 180 of 180 committed, and the ten that shared it aborted.
