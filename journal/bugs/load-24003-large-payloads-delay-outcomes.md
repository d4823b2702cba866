# load-24003. A burst of large payloads keeps locks for over five seconds

**Open.** No answer is wrong.

**How it showed.** The search under load at `aeb32630` offered 300 bookings a second, with payloads of 60,000 bytes, to one process of eight services at a round trip of 150 ms and 5% loss.
About 300 transactions settled late, in up to 8.0 s, in 4 runs of 4. With no delay, a hundred clients that offered 2,000 a second made it 9.1 s. Payloads of 8,000 bytes held.

**Cause.** The limits count transactions, and the bounds on bytes ignore how quickly a link drains. A service's limit never falls below 32 transactions, and each service of a process has its own. Outcomes then wait behind those prepares, in the same lane.
The test confirms that floor: 1.9 MB are added for one service to a link that is already three seconds behind. That aborts make room for more prepares while the earlier ones are still queued is inferred from the code.

**Until it is fixed,** keep payloads to a few kilobytes where a service can be overloaded, and pass larger data by reference.

**A fix** would admit by a link's backlog in seconds, and send outcomes ahead of payloads. It was not tried.

**Test.** `TestLargePayloadsAreNotAddedToALinkThatIsSecondsBehind` is expected to fail.
