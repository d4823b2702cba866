# record-23005. An epoch that waited for an acceptor lost its commits' keys

**Fixed.** The recorded runs at `aeb32630` found it.

**How it showed.** With cuts of a few seconds and no restart, 1,891 of 4,414 entries had no client, and a retry of one committed again.

**Cause.** An overdue epoch is moved to the archive, and its record has none of the coordinator's notes.

**Fix.** The notes stay in memory until the epoch closes, up to 32 MiB. Beyond that an entry still has no client, and its store holds its keys.

**Test.** `TestAListHasTheKeysOfEpochsThatWaitedForAnAcceptor` (`verify/e2e/restore`).

**Cost.** An acceptor may use 32 MiB more while another is away.
