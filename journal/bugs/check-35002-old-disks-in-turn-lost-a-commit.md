# check-35002. Old disks in turn lost a stopped service's last commit

**Fixed.** A reading of `aeb32630` found it, and a scripted test then showed it.

**How it showed.** A service was down, with a commit that no mark covered. Each acceptor in turn came back on an old disk that nobody noticed, and caught up. A backup that lacked the commit was then served.

**Cause.** Catching up copies the closed lists, which do not say whose a commit is. The commits themselves were passed on only at the closing, to the members that were connected then.

**Fix.** Each session between members begins with the uncovered commits of every epoch that is no longer open, or whose closing has begun (`entrustMissed`).

**Tests.** `TestOldDisksInTurnLoseNoCommitOfAServiceThatIsDown`, and the planted bug `restart-is-handed-no-commits`.

**Cost.** A service that is at work has no such commits. The sender reads its lists once for each session.
