# A commit is kept until a mark covers it

## The problem

A store that lost its last second of work, as an asynchronous standby can, was sometimes served all the same, and a key that it had lost then committed again.
[The first design](store-identity.md#the-last-few-commits) had two guesses. An acceptor showed a starting process its last 128 commits of ballot 0. A running process guessed from pauses of 50 ms which of its own parts to look for.
Reading it again gave [eight ways](store-identity.md#what-is-left) past those.

## The options

| option | cost for each vote | result |
| --- | --- | --- |
| A position from the store in each vote | A counter in every store, which in SQL is a hot row or a flush. Bytes in `Vote`, `Report`, `Phase1b`, `Phase2a` and the log, and a new version of each. | Not built. |
| The process's own number in each vote, with the number below which an applied part stands for the rest | About three bytes, in the same five places | Not built. It would make the lists as short as the work in flight, and close no more cases. |
| Refuse ballot 0 in every epoch that is open when a service restarts | Nothing, but a second of higher ballots after each restart | Not built. A higher ballot reuses the votes in hand, so it fences nothing. |
| A longer list | Nothing | It moves one gap of the eight. |
| The acceptor's own position, which a later mark covers | Nothing | Chosen. |

## The rule

**An acceptor can show every vote of prepared that it has counted or accepted: by itself, or by a mark that covers it.**

A commit's position is the index of its record in that acceptor's log. Once a second the acceptor tells one replica its position. The replica then raises its mark, as it does anyway, and posts the two together.
Every vote up to that position was durable before the mark was written, so a store that has the mark has those parts, and the acceptor drops them. Nothing is compared between machines, and no clock is read.

The rest follows from that sentence.

| the gap | what closes it | test |
| --- | --- | --- |
| 128 earlier parts overtake the lost one. | The list has all that no mark covers. | `TestALostCommitIsFoundHoweverManyHaveOvertakenIt` |
| Only a higher ballot saves the commit. | An acceptor lists its first acceptance, in any ballot. | `TestANewcomerHasNoNeedOfACommitThatAnOperatorHasGivenUp` |
| A coordinator has the vote, and waits for a slow service. | It lists the votes in hand. The direct path forgets them instead. | `TestALostVoteIsFoundThoughItsTransactionStillWaitsForAnother` |
| The vote is still on its way, or comes from a process on the old primary. | A superseded process's vote does not count. | `TestTheVoteOfAProcessThatHasBeenSupersededDoesNotCount` |
| A paused coordinator proposes later, and then forgets. | The position comes with the incarnations that proposed. If one has never shown its votes, the list is checked before it is covered. | `TestALostCommitIsFoundThoughItIsSavedOnlyAfterTheStart` |
| Another group is slow or away. | No key is called free until a majority of every group has answered, or while a part that the store lacks is undecided. | `TestNoKeyIsFreeUntilEveryGroupHasShownItsCommits` |
| The group retires, or its disks are replaced in turn. | The record is handed to the successor, and to a new disk. | `TestALostCommitIsFoundThoughItsGroupHasRetired` and the next |
| A floor passes the part, and the store can no longer say that it lacks it. This one was new. | An acceptor holds that floor back, and a process takes a floor only from a wide quorum, or [from a majority and all in reach](bugs/core-271-one-cut-link-stops-the-floors.md). | `TestNoFloorPassesACommitThatNoMarkCovers` |
| The store does not count its failovers. | It is asked about every commit after the mark is raised, and takes no keys. A second mark shows that raising the first hid nothing. | `TestAStoreThatCouldLoseAKeyUnnoticedTakesNone`, `TestRaisingAMarkHidesNoLoss` |
| The server is resumed from a snapshot, so no count rises. | Keys wait for a fresh check after any failed review. | `TestALostCommitIsFoundWhenAStoreAnswersAgain` |

That deleted the list of 128, the trail with its pause of 50 ms, and the rule for a replica's death. The marks stay, since they are what covers. The code did not shrink.

## What it costs

These are counts, and it was not timed.

| what | cost |
| --- | --- |
| A vote | No byte, sync or round trip. The acceptor appends 56 bytes to a slice, where it wrote 40 to a ring. The service no longer keeps a trail. |
| A service at work, each second | One short message from each acceptor, and one short record in its log. No part is asked about, where up to 64 were (`TestAMarkCoversCommitsWithoutAQuestionOnlyIfNobodyElseCanWriteToTheStore`). Since [open-8](bugs/open-8-tables-went-back-between-marks.md) that holds only for the embedded store. |
| An acceptor's memory | One or two seconds of parts: by arithmetic, 17 MB at 150,000 a second |
| A checkpoint | Nothing for a service that runs, where it wrote 4.6 KB for each. The last seconds of one that is down. |
| A start, a failover, or an acceptor's restart | One `Confirm` for each commit of the last second or two, where it was 128 at a start |
| A store that does not count its failovers | One `Confirm` for each commit. A second write for each mark has [since gone](search-of-marks-sizes-and-shards.md#a-raised-mark-hid-the-loss-of-its-last-count). |
| Keys, after a start | They wait for every group, and for up to 2 s for an acceptor that is connected and slow. Other work does not. |

## What went wrong on the way

- **Listing the direct path's votes.** A gathering that lacks a vote stays until newer ones push it out, so it outlived the operator's word. In seed 3000600380 one store was turned away 811 times.
- **A record of 4,096 ids** was longer than the codec reads back, so that acceptor could not have started again. Seed 13000600163 found it before it was committed. The size now comes from the codec's limit.
- **A job that ran on the old server could report after the check,** and vote for a part that the new one lacked. The simulator's first failovers that lose work under a running process showed it for a sync, in 4 runs of 149, and reading then showed it for a prepare and an inquiry.
  Such a part is now looked for, or votes no (`TestNoVoteRestsOnAServerThatHasGone`).
- **Listing higher ballots brought back an old fault.** In the audit's `restored-store` (seed 176093418) the service stopped a second time after the operator's word, for commits that the restore had lost. By reading, an acceptor that had missed them accepted them in a lookup's recovery.
  A word now gives up recoveries in the epochs that had begun by then (`TestOneWordCoversACommitThatIsRecoveredLater`), and that seed then passed. It is kept only in memory, so after an acceptor's restart a service can still stop once more.
  The price is that a second loss goes unnoticed if it is only of a transaction from those epochs, which only a higher ballot saved.
- **The embedded store's count replaced its wrapper's,** which switched off the wrapper's protection. Counts now add up.

## Two limits

[A later check](search-of-marks-sizes-and-shards.md#the-claimed-limits) accepted the second and rejected the first, which is now [core-270](bugs/core-270-a-lost-part-commits-late.md).

**A vote that nobody in reach knows of.** Let a process vote and die, and let its store lose the part. Let one acceptor accept the commit, and be cut off before any other does.

1. The store and the rest of the group are exactly as after a plain crash before the prepare. A plain crash needs neither an operator nor the missing acceptor, so the service is served, and the key can commit again.
2. The acceptor returns with its commit. The disks and the stores are now exactly as if a majority had saved that commit and told the client, and the others of that majority had silently old disks.
3. To abort breaks P2 in the second history. To commit uses the key twice in the first. So every design is wrong in one of them.

We commit, and the service then stops and names the part (`TestANewcomerAsksAnAcceptorThatWasAwayForItsCommits`). No client had been told of the first commit when the second was made.
Step 2 takes an old disk beside a store that went back, which the guarantees do not cover, so a design may choose to abort. That is [core-123's rule](bugs/core-123-one-members-commit-held-up-a-majority.md), which lost a told commit in 180 runs of 180.
It would also have every recovery and every closing ask the services, which even groups exist to avoid.

**Data that is rewritten under a running process, with no sign.** If the tables are loaded from a dump and no call fails, then to the store that is the same as somebody deleting its rows. The loss of a mark is found within a second of work, or five when idle.
Only to check the whole record before every vote would do better.

## Two bounds

Both have [since gone](only-a-mark-covers.md).

- An acceptor that is cut off from a service hears of no marks. It drops a commit that 4,096 others have followed in eight different seconds. To miss a loss, the store would have to have every one of those, and no mark of that time be on a board in reach.
- The record is sent to a successor in each session, and is not acknowledged. It is lost if the successor's members all lose power before they sync it, and the retired machines are destroyed before they connect again.
