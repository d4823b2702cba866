# open-22. With 4,000 endpoints on one machine, locks outlast five seconds after a blackout

**Open.** Found by [the lab's `fleet`](../runs-at-b633fa1b.md#what-the-runs-showed).

**How it showed.** On 32 cores, 24,139 transactions kept their locks too long, for up to 9.1 s. Twelve seconds after the power returned, 9% of the bookings still failed.

**Cause.** The machine is saturated, and [the sessions alone take five or six seconds to return](../thousands-of-processes.md#what-is-left).

**Not yet tried.** Let the holders of parts reconnect first, and measure on separate machines.

**Test.** It has no marked test, since it takes the whole machine. `scenarios/fleet.toml` shows it.
