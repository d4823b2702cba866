# Work that is added just when its receiver is behind

**The problem.** Three collapses at `aeb32630` had one shape. Something took a slow or full receiver for a loss, and repeated its work, which made the receiver slower.

| where | what was repeated | before | after |
| --- | --- | --- | --- |
| [A closing](bugs/load-24001-a-closing-queued-its-commits-again.md) | all of an epoch's commits, at each request | 54 copies of one commit | at most one for each pair of members |
| [The link](bugs/core-17004-a-full-acceptor-is-sent-its-backlog-again.md) | a full peer's backlog, in each round trip | 38,279 kB a second | 88 kB a second |
| [A keyed call](bugs/user-25009-questions-about-keys-crowded-out-the-tries.md) | the question about its key, until the store had room | 1.6 to 2.7 commits a second | 17.3 commits a second |

**The options** were the same in each place.

- **A budget or a fixed bound on repeats.** It needs no evidence, so it also charges the repeats that a real loss needs. On the link, a burst small enough to help would have paused the main job's recovery from loss. It was only argued.
- **No repeat at all.** A trial for keys committed 19.7 a second, but left a lone retry with no answer from a store that was busy for a moment.
- **Use what the receiver has already said.** A receipt, a report that lacks its own packet's segment, and `ErrNoRoom` each show that nothing was lost. Repeats then follow the receiver's progress, with one kept in hand to find out when it has room.

We chose the third. None of those signs arises on a link that only loses packets, and at 5% loss the link sent the same packets at the same instants as before.

**A wrong guess.** We had thought that the link needed a new flag, or an account for every session. The evidence was already in its reports, and was used only to rule out a blocked path.

**What is left.** A service still repeats a `Show` by the clock ([load-24002](bugs/load-24002-shown-parts-keep-a-queue-going.md)), because an acceptor with no room drops one without a word. That evidence has to be added first.
