# lang-93. An agent ran on after its PostgreSQL store had been turned away

**How it showed.** A tester of [core-261's fix](core-261-another-cluster-aborted-a-stores-parts.md) saw it log `ErrWrongStore`, and then run on with nothing to serve. No data was at risk.

**Cause.** Nothing waited for the service's end, as it does with `--url`.

**Fix.** The agent ends with its service (`host`, in `internal/agent/agent.go`).

**Test.** `TestAnAgentEndsWhenItsStoreIsTurnedAway` (`internal/agent`).

**Cost.** Its client ends too.

**Attacked** by a tester. The agent ended about 7 s after its database was reloaded, and outlived an outage of 14 s.
