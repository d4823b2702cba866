# seeds-1. Seed 23071000690 served a backup

**Fixed.** See [record-1005](record-1005-one-group-let-a-backup-work.md). Its test is that seed's story.
