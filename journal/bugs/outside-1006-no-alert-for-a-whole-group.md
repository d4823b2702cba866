# outside-1006. No alert fired when a whole group was down

**Fixed.** Found by the search of what other systems really do.

**How it showed.** All of one group's acceptors were killed in a cluster of two. Parts kept their locks for twelve minutes, and Prometheus raised nothing.

**Cause.** A target that is down has no series, so the rule found nothing to compare with 0.

**Fix.** Every acceptor exports each group's stage, and `KeelwrightNoMajority` also fires for an active or retiring group that has no series. Looking back over a day's samples would have paged for a group that had just retired, and stopped paging after that day.

**Test.** A case in `deploy/alerts_test.yml`, which `TestAlertRulesAndDashboardQueries` (`cmd/keelwright`) runs.

**Cost.** One series for each group at each acceptor.
