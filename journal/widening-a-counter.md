# Widening a counter while parts are held

**Problem.** The audit's `reserve-schema` (seed 4168985744) changes a counter from `int` to `bigint` under load. A part that had taken from it then aborted, and stayed held to the end.
[An abort refuses a column that has been rewritten](bugs/sql-470-an-abort-after-a-change-in-place.md), since `ALTER free TYPE int USING 10` resets the count, and the catalog looks the same after both.

**Each take and each abort now notes the counts that it saw.** An abort goes on if only the counter was rewritten, it has another type, and its row came to the new file with the count that it had in the old. That seed passes.

| option | verdict |
| --- | --- |
| Trust any change to a wider type | A guess. `TYPE bigint USING 10` would leave 13 after an abort of 3. |
| An event trigger, or a constraint that reads the statement's text | The first needs a superuser. The second misses a statement that a routine runs. |
| Save the count with the part | Later parts change it, and their order within a batch is not in the log. |
| A row of the store's for each counter's row | Not built. It doubles the updates. |
| Have the guard note the application's adjustments too | Not built. Nothing prunes the notes while no service runs. |
| **One row of notes for each step, in the counter's guard** | Chosen. The janitor keeps 16,384 batches of them behind the horizon. |

**Cost.** This is the server's CPU in µs a part, from `BenchmarkParts/take+insert`. The builds ran side by side on a busy machine, three times.

| | 16 callers | 256 callers |
| --- | --- | --- |
| before | 355, 358, 357 | 54, 45, 52 |
| after | 368, 373, 360 | 57, 50, 56 |

**What is left.** The part still stays held if a key is widened, if its notes have been pruned, or if anything else changed the count between the last note before the rewrite and the first after it.
That can be an adjustment, a `Custom` or a replica of `28b0bb78`. And a `USING` that changes the type and gives the row the very count of the last note looks like none, so the abort gives its amount back.

**Tests.** `TestACounterCanBeWidenedWhilePartsAreHeld`, `TestAWideningHidesNoRewriteOfTheKey` and `TestAnAbortAddsNothingToAColumnThatWasRewritten`.

## Taken back

This design is `6cc87d28` and `5eed7ae0`, and is no longer in the product. A tester showed that it [gives a wrong count](bugs/sql-600-a-new-unit-looks-like-a-widening.md) after a change of unit, where the earlier rule kept the part held.
A wrong value is worse than a wait, so every rewrite keeps an aborted part held again, and the audit's `reserve-schema` could fail P4 again. [The change is now refused](bugs/limit-8-a-migration-strands-an-abort.md) while a part is held.
