# open-22. With 4,000 endpoints on one machine, locks outlast five seconds after a blackout

**Open.** Found by [the lab's `fleet`](../runs-at-b633fa1b.md#what-the-runs-showed).

**How it showed.** On 32 cores, 24,139 transactions kept their locks too long, for up to 9.1 s. Twelve seconds after the power returned, 9% of the bookings still failed.

**Cause.** The machine is saturated, and [the sessions alone take five or six seconds to return](../thousands-of-processes.md#what-is-left).

**Partial fix.** A busy acceptor takes the handshakes of services that hold parts before those of services that hold none (`rankIdle`, in `transport/crowd.go`). In virtual time, with sessions that take six seconds to return,
the longest lock fell from 7.5 to 4.0 s, the outage of 2 s included. Services that hold nothing return a little later.

A restarted acceptor also [takes no new work](../coordinators-in-a-crowd.md) until its services are back, and clients whose callers wait no longer yield. A small copy of the scenario then settled in 2.9 to 3.5 s, where it took 4.3 to 5.8, and 20,000 processes in virtual time did in 2.9.
On 32 cores the scenario itself settled in 4.0 s at 15,000 a second. **At its full rate, twice what that machine carries, it still takes 10.4 s.**

**Tried.** An eighth of the scenario on four cores of a busy machine still broke P4, with a rough version of that change and without it, and with and without [the window](../a-window-at-the-store.md). Of nine runs one passed, and the others took 6 to 28 s to settle.
Seven had collapsed before any fault, so they cannot tell the versions apart. The two slowest led to [time-4201](time-4201-parts-without-room-were-vetoed-slowly.md).

**Test.** `TestAFleetThatIsSlowToReconnectSettlesInTime` (`verify/fleet`). Its callers are now answered in time, and that case must pass. An earlier build had them wait for 5.8 s, for a service that held nothing, and no rule prevents that. Services cost nothing there, so only `scenarios/fleet.toml` shows a saturated machine.

No marked test shows what is open yet.
