# core-4403. Work was refused as too busy beside a SQL service that was short of CPU

**Open.** The audit's `sql-key-lost-unseen` (seed 753839657) and `sql-zone-lost-6` (655124573) each broke `stalls-cost-time` once, side by side on a crowded machine. Neither scenario is marked.

**How it showed.** No answer was wrong, and no lock lasted over 3.5 s beside a majority.

- In the first, 198 refusals broke the rule. The earliest name `billing`, and came five seconds after it returned. Its threads queued for a processor for 1.7 s in each second. The audit repeats a keyed call 100 ms after each *unknown*, and those repeats reached 7,400 a second, beside 400 new calls.
- In the second, a client refused three calls itself, within 3 ms, six seconds after a zone returned. MySQL's threads queued for 12.6 s in each second, and both SQL stores had run out of connections.

**Cause.** Both were overloads. We did not find which limit refused `billing`'s work, or whether it should have recovered sooner.
We suspected the participant's window, filled by parts that wait to be shown. But no client's record has that window's vote of *busy*, though it may have delayed prepares.

**Tried.** With seed 753839657, both scenarios passed once at `4da10b0f` and once at `11818bf8`, on the same four cores under a varying load.

| | commits | *too busy* | *unknown* from a booking's call |
| --- | --: | --: | --: |
| `sql-key-lost-unseen`, when it failed | 4,403 | 480 | 60,261 |
| at `4da10b0f` | 5,370 | 318 | 5,864 |
| at `11818bf8` | 4,899 | 592 | 7,542 |
| `sql-zone-lost-6`, when it failed | 5,114 | 1,102 | 1,374 |
| at `4da10b0f` | 5,709 | 736 | 1,907 |
| at `11818bf8` | 4,802 | 1,060 | 1,777 |

**Test.** `TestNoCallIsTurnedAwayFiveSecondsAfterAStall` (`keelwrighttest`) is marked as one that may fail. It has the first scenario's shape: keyed calls that are repeated after *unknown*, at a service with little to spare.
Its store stalls for five seconds at four fifths of its capacity, and 603 calls that began five to eight seconds later failed. At half its capacity, after four seconds, none did after the third second.
So there the callers' backlog outlasts the five seconds, and new calls share its refusals. That the audit's two runs had the same cause is not proven.
