# guard-2105. The agent's `Lookup` refused `Begin`'s reply if that had a copy

**Fixed.** Found by the attack on the fixes of credentials and commands.

**How it showed.** The guide hands that reply to `Lookup`, which answered `invalid_argument`.

**Cause.** [guard-1002's fix](guard-1002-a-misspelt-field-was-dropped.md) refuses unknown fields, and a lookup has no `copy`.

**Fix.** A lookup in JSON takes `Submit`'s fields, and ignores the copy.

**Test.** `TestAMisspeltFieldDoesNotPassForNone` (`internal/agent`).

**Cost.** None.
