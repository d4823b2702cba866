# report-4. After an upgrade of its server, a service could not finish its parts

**Fixed** in MariaDB and MySQL. PostgreSQL's `pg_upgrade` carries no prepared transaction to a new version.

**How it showed.** MySQL was upgraded from 8.4 to 9.6 under a running service, which went on voting. Its next process refused to open, and a committed part kept its locks.

**Cause.** Only `Open` asked for the version, and its refusal ended `Open`.

**Fix.** The version is part of the survey, which every restart of the server renews (`store/mysql/releases.go`). On an untested one the store takes no new work, and asks nothing more about the catalog, so that no query of the survey can keep it from opening.
`Open` fails only if the store has no tables there, and so can hold nothing. MySQL 8.0.33 to 9.6 are [accepted now](../mysql-as-deployed.md), and an operator can accept a later series.

**Tests.** `TestAVersionThatHasNotBeenTestedGetsNoNewWorkAndItsPartsAreFinished` and `TestAnOperatorCanAcceptALaterMySQL`. Both pretend, since no untested release was at hand.

**Cost.** Nothing for a part.
