# core-49. The agent vetoed hung prepares too slowly

**How it showed.** With one acceptor away, 64 `/prepare` calls hung at a service whose `/recover` takes 100 ms. The other service kept its locks for 5.4 s. So it did with eight, if `/recover` took 300 ms.

**Cause.** Since [core-5](core-5-an-acceptor-resumed-from-a-snapshot.md)'s fix only the late service's veto can end such a transaction. The agent let eight vetoes overlap their prepares, and refused the rest,
which then waited for the coordinator's back-off. It also hung up on each after 250 ms.

**Fix.** A veto waits for its turn, and has a second in all. Those two cases now take 4.4 s and 3.4 s.

**Test.** `TestPreparesThatHangTogetherAreAllVetoedAtTheFirstAsking` (`internal/agent`).

**Cost.** A service that breaks the contract, and runs its handler with the record locked, ties up eight connections for longer.
