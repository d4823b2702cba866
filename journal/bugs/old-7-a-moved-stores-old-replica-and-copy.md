# old-7. After a store moves to another cluster, an old replica can commit for a second, and the setting admits a copy

**Open.** A review of the record at `aeb32630` found that neither was counted as a bug.

**How it shows.** A replica that was frozen during the move can commit for the old cluster until it next raises its mark. That is what remains of [ops-2006](ops-2006-a-replica-outlived-a-move.md).
And `KEELWRIGHT_STORE_MOVE` names only the store and the new cluster. If it is left set, a copy of that store from any other cluster passes the test of its cluster too. By reading, the new cluster's marks still turn that copy away once the original has served there.

**A fix** for the first needs a fence in every store, as [open-8](open-8-tables-went-back-between-marks.md) does. For the second, the setting could name the tenure that it ends. That was not built: a copy from before the move is in the very same tenure, so it would still pass.

**Workaround.** Stop every replica before the move, and unset the variable afterwards.

**Test.** None yet.
