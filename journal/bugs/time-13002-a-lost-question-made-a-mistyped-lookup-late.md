# time-13002. A lookup for a service that does not exist was late after an acceptor's restart

**Partly open,** as its end says, and no marked test shows that part yet. [The audit](../audit-findings.md#part-of-the-audit-at-a8d63392) found it, once each in `forgotten-aborts` (seed 3291203005) and `vandal-5` (seed 1643564713).

**How it showed.** Such a lookup says *unknown* after about four seconds ([open-21](open-21-a-lookup-for-no-service-waits.md)). These took 5.003 and 5.047 s, and an acceptor had restarted during each.

**Cause.** The lookup ends with the answer to a question that is asked after 3.5 s, and the client asks one acceptor a second. If that one gives no such answer, the next question is late.
The record has no messages, so this is inferred from the times. A restart that the client notices at once did not show it, and a lost question does.

**Fix.** That question goes to two acceptors. To end the lookup a second earlier would also have done, but could have turned an abort that comes after three seconds into *unknown*.

**Test.** `TestALookupForAServiceThatDoesNotExistEndsInTimeThoughAQuestionIsLost` (`internal/protocol`).

**What remains.** It is still late if both questions are lost.
