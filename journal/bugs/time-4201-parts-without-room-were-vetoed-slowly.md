# time-4201. After a blackout on a starved machine, the window made locks last longer

**Partly open.** Found by the lab's runs for [open-22](open-22-a-large-fleet-after-a-blackout.md). [The window](../a-window-at-the-store.md) caused it. The window stays, since without it a slow store misses P4 with no fault, and this scenario misses P4 either way.

**How it showed.** An eighth of `scenarios/fleet.toml` ran at 3,300 bookings a second on four cores of a busy machine, with the restart at 3 s and the blackout at 9.

| build | longest time to settle in each run, s |
| --- | --- |
| without the window | 8.7, 9.3, 9.4 |
| with it | 11.2, 12.2, 26.5, 26.8 |
| with the fix | 9.2, 9.7, 18.0 |

**Cause.** A part that was in line, or had been refused, was unknown to its participant. Inquiries about unknown parts reach the store sixteen at a time, and a starved process takes long over each round.
That is inferred from the code, and from a tail of about 200 releases a second.

**Fix.** Those inquiries go to the store at once, as they did when the parts were let in (`keptOut`, in `participant/window.go`).

**Test.** `TestPartsThatFoundNoRoomAreVetoedWithoutWaitingTheirTurn` (`participant`). The run of 18 s was not traced.

`TestASaturatedProcessSettlesInTimeAfterABlackout` (`verify/sim`) is expected to fail. Its store does 500 jobs a second, and its locks last 3.3 s with no fault, and over 8 s after a blackout.
There the store's queue grows from nothing to 3.4 s in the four seconds after the acceptors return, and stays over a second for two more, while almost nothing commits. We take that for the inquiries about what the blackout stranded, which pass no window. No further fix was tried.
