# time-8101. Under overload, saved transactions came in ever larger waves

**Fixed,** but for a first wave that can still be a little late, which is [time-14](time-14-saved-transactions-wait-under-overload.md).

**How it showed.** Runs gave `TestAClientThatSavesWhatItBeginsIsAnsweredInTimeUnderOverload` another course, in which a lock lasted 8.6 s. Its one seed had been lucky: without runs, 29 of 32 seeds missed P4 too.

**Cause.** `Begin` refused only while a saved transaction was overdue in the line. After two seconds those bypass the window, and the line was then empty. So a new one formed, and bypassed it in its turn, while the acceptors were still behind.

**Fix.** For five seconds after a coordinator has had no room for such a transaction, or one has bypassed the window, `Begin` also refuses while the window is full.

These are 32 seeds of four clients at over ten times the capacity.

| `Begin` also refuses | seeds that miss P4 | longest call, s |
| --- | --: | --: |
| never | 25 | 18.0 |
| while those that bypassed the window keep it full | 12 | 7.1 |
| while it is full, for five seconds after one has | 10 | 6.6 |
| **and after a coordinator has had no room** | 2 | 5.8 |

To spare the window its cuts for late refusals changed nothing.

**Tests.** That one, and `TestBeginIsRefusedWhileTheWindowIsFullJustAfterAnOverload` (`protocol/client`).

**Cost.** `Begin` says *busy* sooner, and for up to five seconds after an overload whenever the window is full. It did so after a mere stall too, until [time-13001](time-13001-a-short-stall-had-begin-refuse.md).
