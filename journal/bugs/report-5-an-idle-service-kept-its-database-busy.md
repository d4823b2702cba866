# report-5. An idle service kept its database busy

**Open,** though the relay's share has fallen to a twenty-fifth. It is a cost, and breaks no promise.

**How it showed.** With no work, a service sent PostgreSQL 25 statements a second, and 204 with a relay. The aim is five.

**Cause.** The relay polled every 20 ms, with several statements each time. The store lists its held parts and pings its server twice a second each.

**Fix.** A relay pauses for a hundredth of the time for which it has been idle, up to half a second, which its lease needs anyway. An event that is added in its process, or that it finds, restores the full rate (`outbox/idle.go`).

**What is left.** The store's own statements. They find a dead replica's parts and a silent server within the five seconds that are promised, and an idle replica cannot know that the others are idle too.

**Test.** `TestAnIdleRelayPollsTwiceASecondUntilAnEventIsAdded` counts polls. Through a proxy, an idle PostgreSQL store with no relay was counted at 18 statements a second, over 20 s.

**Cost.** After a quiet minute, the first event that another process adds may wait half a second.

No marked test shows what is open yet.
