# time-11. A restarted service dialled slowly while dozens of acceptors were silent

**How it showed.** With 58 acceptors out of reach and 20% loss in runs, one start in 10,000 held its lock for 5.4 s.

**Cause.** The transport shares one rate among its dials, and did not know which of them a lock was waiting for.

**Fix.** When a transaction finds no acceptor of its group, the router has that group dialled at the quick pace (`Router.MoveOn`).

**Test.** `TestARestartedServiceReachesItsGroupInTimeWhileDozensOfAcceptorsAreSilent` (`verify/sim`).

**Cost.** Those dials send twice as often.
