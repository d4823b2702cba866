# lang-92. A built `INSERT` that ended in `true` was taken for a reset

**How it showed.** A tester who attacked [lang-91's fix](lang-91-a-keyword-in-pieces-hides-a-reset.md) found it, through a real agent. The usual audit trigger, which builds an `INSERT INTO %I (…)` with `current_setting(…, true)`, was refused.
Two contrived calls of `set_config` by a name that was filled in still got through.

**Cause.** That fix took the list of columns for a call's arguments, and read on past its bracket.

**Fix.** It now takes a call of three arguments, whose second is null or whose third is true (`gapInCall`, in `store/internal/sqlwork/folding.go`).

**Test.** Three more cases of `TestAResetWhoseKeywordIsBuiltDoesNotGetTheAgentsSetting` (`internal/agent`).

**Cost.** None.
