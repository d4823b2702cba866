# time-61. A service that had restarted was pressed for its direct vote in vain

It was a miss against P4, which the fix of [time-51](time-51-a-slow-service-loses-its-coordinator.md) made worse. No outcome changed.

**How it showed.** In the simulator, with 5% loss, a service restarted as the coordinator and the client died. The longest lock of one seed:

| every sync of the services takes, ms | before time-51's fix, s | with it, s | now, s |
| --: | --: | --: | --: |
| 450 | 2.4 | 3.1 | 1.6 |
| 900 | 5.1 | 6.3 | 3.4 |
| 1,200 | 7.2 | 9.6 | 4.8 |

**Cause.** A direct vote is never repeated. So the service answered the press with a report that it held its part, and only then did the higher ballot begin. That is three answers of its store.

**Fix.** The acceptor counts that report as a vote of prepared (`acceptor/gather.go`). It is sent only after a sync, and a higher ballot already commits on it.
The model covers this, since there a part that is held has voted. A report has no result, so that acceptor does not answer a client that wants the results.

**Tests.** `TestAPressedServiceThatHasRestartedVotesByItsReport` and `TestAPressedReportGivesTheClientNoEmptyResult` (`internal/protocol`). The planted bugs are `pressed-veto-is-a-yes` and `report-has-a-result`.

**What failed.** Not to press a service that had reconnected only brought back the first column.

Somebody else has tried to break the fix, and found nothing. In 4,300 random schedules with late and repeated messages, replicas, a bad or resumed acceptor, a restored store or a liar, no outcome changed and no lock was late.
