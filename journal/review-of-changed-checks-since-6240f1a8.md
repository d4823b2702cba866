# A review of the checks that changed since 6240f1a8

Somebody who wrote none of the changes read each one to an existing test, scenario, checker or planted bug, up to `99b12c44`. **The verdicts are model-labelled.**
Three checks had become looser than their rules need, and are restored. No existing scenario changed, no planted bug is gone, and no limit on time or cost rose.

## Looser, and restored

| change | what was lost | now |
| --- | --- | --- |
| Every MySQL of the tests has `binlog_order_commits` off. | The store accepts the server's default, and no test ran on it. | `TestCrashesInMidCommitLoseNothingWhenCommitsAreOrdered` does. The other tests still do not. |
| `TestNoPartReadsTheCatalog` exempts `information_schema.plugins`. | A new session must read it, but every part could have. | It allows one reading for each session. With one planted in each part, it fails. |
| The test of untested versions was replaced, since more are accepted. | It kept no case of a MySQL that is too old. | `TestAMySQLThatIsTooOldGetsNoWorkAndCannotBeAccepted` has both sides of 8.0.33. |

## Easier, and left

| change | verdict |
| --- | --- |
| In seeds with spares, the healed majority keeps a machine that the profiles list (`keepAGuide`). | **It steers round a real wait.** No earlier seed is affected. The wait is now an open bug, [core-9004](bugs/core-9004-an-emptied-disk-cannot-find-spares.md). |
| The simulator counts [core-8201](bugs/core-8201-a-prepare-that-outlasts-the-retention.md) as known. | Only in seeds with spares, for a doubtful list and a prepare after the retention. Other seeds still fail on it. |
| Seeds with spares that hold messages back keep their short faults. | Needed. A message could be held into the five good seconds, which P4 does not cover. |
| The audit's retried keys must see a repeat of a lost key, where they had to see it commit again. | It follows the copies of keys. The old excuse for a second commit stays, **so it is now wider than the rule:** it does not ask whether a service had a copy. |
| The fleet checks that services return before clients only in a blackout with no load. | A client whose callers wait no longer yields, by design. The loaded case keeps its five seconds. |
| The fleet's mark of open-22 is `MayFail`, and its callers poll every 20 ms in an outage, where it was 5. | Nothing that had to pass may now fail, but a fix would go unnoticed. The case then passed in 28 runs of 28, and the mark is now gone. |
| CI's oldest MySQL is 8.0.33, and it adds 9.6. | The range is wider, but 8.4.0 itself no longer runs. |
| The acceptor may import `fewmap` and `spare`. | The participant already could. |

## As strict, or stricter

| change | verdict |
| --- | --- |
| `rejoin` takes a profile from before a replacement. | A new rule. The test demands that the disk learns of the new machine, and shuts the old one out. |
| A store opens through a pooler, and two joined cases are left out there. | A new rule. A handler's `COMMIT` must still keep nothing, and direct connections run every case. |
| `Run` tries again after a replica's restart, in the test of reservations. | The first try must still fail, and the rows are the same. |
| MySQL's refusals name other settings, and one message only "MySQL". | They follow the new requirements, and `Check` must now say the same. |
| The lab's checker follows seats, and counts a seating as a lost disk. | That is the documented rule, and needs a spare. |
| The simulator charges for each commit of a run, ambushes its answer, and checks every promise in a record. | The same work and faults as before runs. The test of version 5 skips `Run`, which has its own. |
| The lab's modelled disk blocks once a hold runs out, and the benchmark of the top rate gives a booking up. | A sync takes as long, and that booking counts as failed. |
| Four planted bugs have new text. | Each is the same fault. `lookups-never-back-off` now also removes a second, new limit. |
| The fleet charges for every turn, and a MySQL handler's part may take 18 statements, where it was 19. | Stricter. |
| The rest | New cases, renamed calls, and tests that became helpers. |
