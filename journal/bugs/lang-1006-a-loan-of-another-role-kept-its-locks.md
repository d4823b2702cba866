# lang-1006. A killed replica's statement kept its locks if the pool had another role than the agent

**Fixed.**

**Found by** the outside search of the libraries.

**How it showed.** A row stayed locked for the 40 s that the statement ran.

**Cause.** The review ended only the stalled sessions of its own role.

**Fix.** It looks at every role whose sessions it may end. PostgreSQL lets only a superuser end a superuser's, so the agent takes the pool's role for that, as it does to commit.

**Test.** `TestAReviewEndsAStalledLoanOfAnotherRole` (`store/postgres`), and `TestRowsAreFreeWithin5sOfAReplicaThatFailsInAStatement` (`verify/e2e/stalls`), whose agent has a superuser's pool.

**Cost.** The review reads the list of roles.
