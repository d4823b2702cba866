# time-60. A veto that answered a press for a direct vote was thrown away

It was a miss against P4, which the fix of [time-51](time-51-a-slow-service-loses-its-coordinator.md) made likelier in some cases. No outcome changed.

**How it showed.** In the simulator, the coordinator and the client died while some handlers were hung and ignored their interruption. With syncs of 450 ms the longest lock rose from 3.6 to 4.6 s, and with 1,200 ms it was 6.0 s.

**Cause.** Such a service casts no vote, and neither does one that was never asked to prepare. It answers the press with a report of its veto. The acceptor only noted that, and its higher ballot then asked the store again.

**Fix.** The higher ballot begins on that report, and counts it, as it would one that the network had delayed (`acceptor/press.go`). Those locks now last 4.1 and 4.8 s.

**Test.** `TestAPressedVetoNeedNotBeRepeatedInAHigherBallot` (`internal/protocol`).

Somebody else has tried to break the fix, with the schedules of [time-61](time-61-a-restarted-service-was-pressed-in-vain.md), and found nothing.
