# open-1. One group admitted a store for all

**Fixed.** See [record-1005](record-1005-one-group-let-a-backup-work.md). The simulator had found it first.
