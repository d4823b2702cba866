# ops-4003. `status NAME` exited with 0 while nothing could commit at that service

**Fixed.** The outside search of the operator's tools found it. No page fired either.

**How it showed.** MariaDB's risk had not been accepted, a restored shard awaited its repair, the database was down, or a later shard was.

**Cause.** The command and the alert looked only at whether the name was connected, and a service reported only a review of its store that had failed.

**Fix.** A service also reports a store that refuses all work, and slots that are in doubt. `status NAME` fails for any such report, and for a shard that is down. `KeelwrightStoreFailing` pages after a minute.

**Tests.** `TestStatusFailsForAConnectedServiceThatTakesNoWork` (`cmd/keelwright`), and `deploy/alerts_test.yml`.

**Cost.** One failing replica among several is enough. A MariaDB or MySQL store that refuses work reads its catalog at each review.
