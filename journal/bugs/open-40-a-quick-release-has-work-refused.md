# open-40. While a release starts thousands of processes, much work is refused

**Open.** Found in [the work on large fleets](../thousands-of-processes.md#what-is-left).

**How it showed.** A fleet of 16,000 processes doubled within eight seconds, and 39% of those seconds' bookings were refused as *busy*.

**Cause.** For each newcomer, every replica of its service is sent a whole board. No fix has been tried.

**Test.** `TestAQuickReleaseFailsNoBooking` (`verify/fleet`) is a hundredth of that fleet, on acceptors of four cores, and is marked. A quarter of the release's bookings fail there, mostly by timing out, and none afterwards.
With eight cores none fails, but the test charges nothing for the state machine, as that run did.
