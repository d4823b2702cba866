# open-22. With 4,000 endpoints on one machine, locks outlast five seconds after a blackout

**Open.** Found by [the lab's `fleet`](../runs-at-b633fa1b.md#what-the-runs-showed).

**How it showed.** On 32 cores, 24,139 transactions kept their locks too long, for up to 9.1 s. Twelve seconds after the power returned, 9% of the bookings still failed.

**Cause.** The machine is saturated, and [the sessions alone take five or six seconds to return](../thousands-of-processes.md#what-is-left).

**Partial fix.** A busy acceptor takes the handshakes of services that hold parts before those of services that hold none (`rankIdle`, in `transport/crowd.go`). In virtual time, with sessions that take six seconds to return,
the longest lock fell from 7.5 to 4.0 s, the outage of 2 s included. Services that hold nothing return a little later.

**Tried.** An eighth of the scenario on four cores of a busy machine still broke P4, with a rough version of that change and without it, and with and without [the window](../a-window-at-the-store.md). Of nine runs one passed, and the others took 6 to 28 s to settle.
Seven had collapsed before any fault, so they cannot tell the versions apart. The two slowest led to [time-4201](time-4201-parts-without-room-were-vetoed-slowly.md).

**Test.** `TestAFleetThatIsSlowToReconnectSettlesInTime` (`verify/fleet`). Its marked case is the callers, who still wait for 6.3 s. Services cost nothing there, so only `scenarios/fleet.toml` shows a saturated machine.
