# lang-18. A deferred trigger ran without its transaction's settings

**How it showed.** A constraint trigger that read a limit from a setting found none, and let too many rows commit. It also had the agent's role and `search_path`.

**Cause.** It ran when the service voted, after the settings had been reset.

**Fix.** That of [sql-23](sql-23-a-deferred-trigger-without-its-settings.md), which is the same bug in Go.

**Tests.** `TestADeferredTriggerHasTheSettingsOfItsTransaction` (`internal/agent`).

**Cost.** That of sql-23.
