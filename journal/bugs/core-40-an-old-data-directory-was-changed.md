# core-40. An acceptor changed the data directory that it refused

**How it showed.** On real data from 37e5cfb, `serve` stopped with "the archive's is [4]", but had written to the directory by then. `rejoin` said that it was "usable as it is".

**Cause.** [core-13](core-13-two-transactions-with-one-id.md) raised the version of the records, and not that of the label, which is all that is read before the archive is opened.

**Fix.** The label's format is the records' version, so the two cannot part again.

**Test.** `TestADirectoryWithShorterIDsIsRefusedAndLeftAsItIs` (`internal/server`).

**Cost.** None.
