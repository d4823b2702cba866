# Half of an even group must vouch for a majority

**Problem.** Any four of six acceptors were a quorum. Two majorities share two members, and those can be one zone. So one power cut that took a zone's last writes turned told commits into aborts ([core-6001](bugs/core-6001-a-zone-lost-its-last-writes.md)).
That was beyond the promised one old disk, but it is the likeliest way to get two.

Call the zones AD, BE and CF. BE misses some decisions, AD loses them, and CF remembers and is slow. ADBE cannot tell that from a history in which AD restarts with whole disks and CF is dead, and there P4 demands a decision.

## The options

| option | result |
| --- | --- |
| Five of six in every higher ballot. | Not built. A dead zone would freeze locks, which even groups exist to prevent. |
| A quorum needs half of the group unrestarted, and nothing else will do. | Safe with any number of old disks, in the model. It never decides after a blackout. |
| The same, and after a second the series is treated as after a blackout. | The first prototype. It passed the scenario, and [gave wrong answers](#why-the-prototype-lost) when CF stayed away. |
| The same, and after a second the services stand in as in an odd group. One more member also does. | Chosen (`90282009`). It uses the odd groups' inquiries and registers, and changes no message or record. |

## Why the prototype lost

The rules for a blackout assume that nobody remembers, so they only guard an abort for want of a record, and a timer passes over silent services. Here somebody does remember. These stories are in `internal/protocol/lost_zone_test.go`, and each fails with the prototype.

| history | prototype | now |
| --- | --- | --- |
| One service has applied the commit, and is down for 20 s. | The other keeps its locks for an operator. | It commits when the first is back. |
| Only the client has the commit, and the services are down for 20 s. | The epoch closes, and the commit becomes an abort. | No epoch closes, and the held parts commit. |
| B accepted the commit just before it left. The rest aborted, and a service discarded its part. | B's record is adopted, and the transaction is split. | The service's veto stops that. |
| BE was down and not just cut off, so four have restarted. | The rule is off, since that is a blackout. | The rule is the same after any number of restarts. |

## The rules

1. **A majority is wide if half of the group is in it and has run since the series opened, or if one more member has answered.** Package `quorum` has the argument. The second half lets epochs close after a blackout, and after the first replacement for a dead zone. It outlasts two bad disks, and an abort that it finds no record of is only presumed.
2. **Any other majority needs every service, in both phases.** It closes no epoch, since a closing asks none.
3. **The others get a second first,** as they may know of an abort that no service does. The wait begins once for each series, so a member that comes and goes cannot prolong it.
4. **The services stand in only above round 2^24 for each member that has restarted.** We found this need by reading. C may hold a list from a closing's round 256, whose promises AD has forgotten. If the services committed in round 2, the next closing would prefer that list.

## What no rule can keep

Every service holds its part, and ADBE has no record. A commit may have been told, or an abort, or nothing. We commit, so **an abort that no service has carried out can change** once CF has been away for a second.
So can a commit that no service has applied, if it had outbid an abort that B accepted. Both are [core-8](silence-is-not-an-abort.md#the-limit-an-outcome-that-no-disk-has). To close them, no abort could be told until a service had saved it, and lookups would need a service whenever a zone is away.
The simulator aims at this, by cutting services off just as they are told, and met it in 20 transactions of 600 seeds.

Rule 4 first had one fixed round. A closing that had outbid earlier stand-ins was then the higher one again, which [split a transaction](bugs/check-7001-the-services-stood-in-below-a-forgotten-closing.md).

An empty disk counts as the one more member, and so [as one of the two bad disks](bugs/core-7002-two-lost-writes-leave-no-room-for-another-disk.md).

## What it costs

- **Nothing on the path of a commit,** in messages or writes. Nor does anything change after one restart, or while five of six are in reach.
- **While only a bare majority is in reach, and two of it have restarted,** earlier transactions wait as in an odd group with a member away. That is a second, and then for every service ([open-28](bugs/open-28-a-service-that-is-down-after-a-blackout.md)), even if the outcome was saved.
  A service that contradicts the acceptors ([core-14](bugs/core-14-a-contradicted-majority-waits.md)) and some lookups by id ([record-8](bugs/record-8-lookups-wait-with-a-majority-up.md)) wait for another member. Their epochs stay open. New transactions use a new series, and are not affected.
  Three of 400 simulated seeds with even groups had a wait that the simulator did not allow before.
- **An acceptor of `3970b333` still leads by the old rule,** so the protection begins when the last one is upgraded.
- **Four acceptors** give no wrong answer with two old disks. But once both are noticed, half of the group is lost, and what is still undecided waits for an operator, as before.

## Checks

| check | result |
| --- | --- |
| `zone-loses-writes`, seeds 1 to 20 | No violation, frozen lock or failed booking. The longest lock took 1.9 s, on five busy cores with modelled disks. |
| The same with CF paused for 9 s, in 4 seeds, and in 4 more with BE killed | The same, and 1.8 s. |
| `verify/model/restarts` | One outcome in 14 configurations, of up to 3.3 million states. Two outcomes under five weakened rules and at three limits. |
| The simulator at `4b53d4fc` | None of 10,950 fresh seeds failed. Of those, 700 had this fault, 4,280 others had even groups, and 2,090 changed a group's size. |
| The audit's `zone-restarts-6` and `upgrade-6` | No violation but the known waits, in one run each. The second has three acceptors of each build during the fault. |

The model has no closings, and lets a restart happen only before the services stand in. The stories and the simulator cover closings.
