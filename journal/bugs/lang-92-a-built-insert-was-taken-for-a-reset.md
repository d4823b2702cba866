# lang-92. A built `INSERT` that ended in `true` was taken for a reset

**Fixed** by [lending the agent a connection](../lending-a-connection.md). The test is "has its pool's settings, and a reset gives them back, however it is reached" in `TestALentConnection` (`internal/agent`). The rest of this file describes the proxy, which is gone.

**How it showed.** A tester who attacked [lang-91's fix](lang-91-a-keyword-in-pieces-hides-a-reset.md) found it, through a real agent. The usual audit trigger, which builds an `INSERT INTO %I (…)` with `current_setting(…, true)`, was refused.
Two contrived calls of `set_config` by a name that was filled in still got through.

**Cause.** That fix took the list of columns for a call's arguments, and read on past its bracket.

**Fix.** It now takes a call of three arguments, whose second is null or whose third is true (`gapInCall`, in `store/internal/sqlwork/folding.go`).

**Test.** Three more cases of `TestAResetWhoseKeywordIsBuiltDoesNotGetTheAgentsSetting` (`internal/agent`).

**Cost.** A harmless call of that shape, such as `%I('a', NULL, 'b')`, is refused.

**Still open.** A tester who attacked this fix found three resets that still get through, as they did before it. With `set_config` for `%I` and a null value, they are `%I('app.zone', $1, $2)`, `%I('app.zone', %L, %L)` and `%I('app.zone', $1, (true))`. The code then reads the agent's value, and can commit it.
To refuse every filled-in function with three such arguments would refuse ordinary code too, and there was no time left to test a narrower rule. `TestAResetWhoseFunctionAndArgumentsAreFilledInDoesNotGetTheAgentsSetting` is marked as expected to fail.
