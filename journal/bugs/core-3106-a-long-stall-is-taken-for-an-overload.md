# core-3106. After a long stall, a service with slow steps refuses work for ten seconds

**Open.** Found by the outside search of [stress-1001's fix](stress-1001-an-overload-of-keyed-calls.md), which caused it. That fix stays, since without it an overload stops nearly all commits. No answer is wrong.

**How it showed.** A service made 300 steps a second that each took a second, and what its handler depends on stalled for 3.5 s. Then 1,500 to 1,800 later calls failed as *busy*, over 10 to 14 s. At `9d016a19`, 217 did.

**Cause.** Leases went on ending for over half a second, as they do under overload. So the limit fell to 32, and it grows by only about a third in each handler's time (`steps/capacity.go`).

**Not yet tried.** End the overload if most of its backlog is prepared after all. That must not let a mild overload through.

**Test.** `TestASlowServiceRefusesNothingFiveSecondsAfterAStall` (`internal/steps`).
