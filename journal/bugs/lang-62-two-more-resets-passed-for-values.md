# lang-62. Some built SQL and a short cast still hid a reset

**How it showed.** A trusted routine filled in `DEFAULT` with `%1$s`, or appended it while it quoted some other value. Or `set_config` was given a name that a cast to `varchar(8)` cut short. The transaction went on with the agent's value, and committed.

**Cause.** [lang-53](lang-53-a-reset-was-taken-for-a-choice.md) trusted any code that had `quote_literal` somewhere, and knew only `%s`. [lang-54](lang-54-a-cast-was-taken-for-a-reset.md) ignored a cast's length.

**Fix.** Each appended value must be quoted where it is appended, only `%L` and `%I` count as quoted, and a string that its cast would cut is no literal (`store/internal/sqlwork/changes.go`).

**Test.** More cases in `TestAResetIsNotTakenForAValueThatWasChosen` and `TestAValueInACastIsNotTakenForAReset` (`internal/agent`).

**Cost.** A routine that quotes a value into a variable, and appends that to `SET LOCAL` of one of the pool's own settings, is refused until it quotes in place.

Somebody else has tried to break it, and found [lang-70](lang-70-more-resets-passed-for-values.md).
