# check-7001. After earlier restarts, the services stood in below a closing that a zone had forgotten

**Fixed.** [The design](../vouching.md) had called it a gap that was only reasoned about. A review turned that into a story. `3970b333` does not survive two such disks at all.

**How it showed.** Of six acceptors, B and E restarted, and a ballot began in which the services were to stand in. A closing then outbid it, and only C accepted its list. A and D lost their last writes while C and F were away.
The services stood in again, and one applied its part. When C returned, its list won, and the other service discarded its part. With whole disks there was one outcome.

**Cause.** The services stood in above a fixed round, 2^24. That was to be above any forgotten closing, but a closing climbs above earlier stand-ins.

**Fix.** The round is 2^24 for each member that has restarted since the series opened. A majority that has forgotten a closing always counts more of those than anybody could when it began. `acceptor/stand_in.go` has the argument.

**Test.** `TestTheServicesOutbidWhatALostZoneHadPromisedAfterEarlierRestarts` (`internal/protocol`), and the planted bug `stand-ins-ignore-later-restarts`. The model of restarts has no closings, so it shows neither the bug nor the fix.

**Cost.** Nothing on the path of a commit. A further restart makes the transactions for which the services are standing in begin one more ballot.
