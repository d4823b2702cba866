# ops-5023. The guide said that every call which a pause outlasts is busy

**Fixed,** in the guide. The outside search of the operator's tools saw the answers.

**How it showed.** In a pause of fourteen seconds, calls had eight. All 24 without a key failed as *busy*. All 48 with one, from `Exec` and `Run`, ended as *unknown*. None was applied.

**Cause.** The guide was wrong. For a key, any other error promises that no earlier try has committed, and these calls had not been able to find that out.

**Fix.** [The guide](../../docs/guides/backups.md#what-callers-see) says so. No code changed, so there is no new test.
