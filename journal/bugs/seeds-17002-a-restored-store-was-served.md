# seeds-17002. A restored store that lacked a commit was served without an operator

**Open,** and not traced to its cause. One of 20,040 fresh seeds showed it, and `a8d63392` fails that seed in the same way. It counts as a wrong answer until it is shown not to be one.

**How it shows.** A store is restored from a backup in a cluster of two groups. In the second group one acceptor is down, and another has just come back with a bad disk. About 0.1 s after its start the store speaks for its service, though it lacks a commit.
The simulator stops there, so we do not know whether the store would have been stopped later.

**A guess.** Only the absent acceptor may still know of that commit, as in [open-13](open-13-a-lost-part-that-one-acceptor-knows.md). It also resembles [seed 23071000690](../test-runs.md#62500-fresh-seeds-at-b633fa1b).

**Workaround.** Start a restored store only while `keelwright status` shows every acceptor up.

**Test.** None is marked. `go run ./cmd/keelwright-lab sim --seed 23094000095 -v` replays it.
