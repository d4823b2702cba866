# loose-8. A test demanded that a store work before its check

**Fixed.** See [record-1005](record-1005-one-group-let-a-backup-work.md). The old test now shows only that the process may finish, and the new one demands that it begin nothing.
