# open-8. Tables that went back by less than a second were never noticed

**Open.** What remains is a restore under a running service that loses under 20 ms, or whose process dies within a second. `TestALostCommitIsFoundThoughItsTablesWentBackByAMoment` shows the first. The rest is fixed.

**How it showed.** The review of the limits put PostgreSQL's rows back under a running service.

**Cause.** A store that counts its failovers was not asked about commits, and had lost no mark.

**Fix.** Such a restore loses every commit of a stretch of time. So after each mark the process confirms the first and the last commit of every 20 ms. A restore that loses less than that, in the middle of a busy interval, still goes unnoticed, and so does one whose process dies before its next mark. We did not try confirming every commit, which is a query each in the reservation store.

**Tests.** `TestALostCommitIsFoundThoughItsTablesWentBackBetweenTwoMarks`, and the planted bug `no-commit-sampled`.

**Cost.** Up to 100 reads a second. The service still works for up to a second after such a restore.
