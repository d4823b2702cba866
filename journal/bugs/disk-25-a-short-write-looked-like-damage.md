# disk-25. A short write to a file with no data looked like damage

**How it showed.** An embedded store had one write at a time cut short, under load. After a second failed start it would not open again, with `ErrDamaged`. Its data was whole. An acceptor's archive shares the code, and would have been set aside.

**Cause.** Pebble makes a file for its write-ahead log although that is turned off, and ends it with a trailer of 11 bytes. It takes part of a trailer for damage once there is a later file.

**Fix.** That file is kept empty (`keptEmpty`, in `internal/storage/failstop/fs.go`). Then 3,108 starts with short writes, failed syncs and renames, and power cuts lost nothing.

**Test.** `TestAShortWriteToTheUnusedLogIsNoDamage` (`internal/storage/failstop`).

**Cost.** None.

**Attacked** by somebody else. In 512 runs of three starts in a row, writes to any file were cut short from the first to the eighth on. Each database opened again with all that it had flushed. Pebble never reused a log's file, and no other file of ours there ends in `.log`.
