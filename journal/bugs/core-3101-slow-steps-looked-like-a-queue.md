# core-3101. A healthy service with quick and slow steps refused a third of them

**Fixed.** Found by the outside search of [stress-1001's fix](stress-1001-an-overload-of-keyed-calls.md), which caused it.

**How it showed.** Ten clients made 300 steps a second that each took a second, and another made six quick ones. A third failed as *busy*, for as long as that lasted.

**Cause.** The service's limit took the quickest answer for the time with no queue, so every slow one looked late.

**Fix.** A handler's time no longer lowers the limit. Only queues on the way do, and work that keeps running out of time (`steps/capacity.go`).

**Tests.** `TestAServiceThatKeepsUpRefusesNothing` and `TestAVerySlowServiceGetsOnlyWhatItCanFinish` (`internal/steps`). The search's script now has no failure.

**Cost.** An overloaded store is noticed only after a lease. One replica takes at most about 1,350 tries a second for a service if each stays open for two seconds.
