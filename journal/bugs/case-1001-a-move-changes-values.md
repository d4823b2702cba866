# case-1001. `shard add` changes committed values and deletes the originals

**Fixed.** The search by use cases found it.

**How it showed.** With the example's functions, JSON's `null` became SQL's, `-0` became `0`, and an array lost its lower bound. The command exited 0.

**Cause.** The example carried rows as JSON, and the store read the copy back through the same function.

**Fix.** Both stores sum up their tables directly, and the switch is refused if the sums differ; see [the design](../checked-moves.md). The example carries each row's own text. A move fixes the settings that affect text.

**Test.** `TestPostgresValuesMoveUnchangedOrNotAtAll`, `TestMySQLValuesMoveUnchangedOrNotAtAll` (`verify/e2e/shards`).

**Cost.** Each shard reads the slots once more while they are closed. Tables must be declared.
