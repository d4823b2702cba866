# disk-3. An acceptor that was restarted while copying lists never started again

**How it showed.** After a clean stop with 208 MiB of log, each start failed with "the disk has fallen 128 MiB behind".

**Cause.** A replay put lists into the archive faster than the disk wrote them, and each retry replayed the same log.

**Fix.** The replay flushes the archive after each 64 MiB (`OpenIncarnation`).

**Tests.** `TestAnAcceptorThatIsRestartedWhileCopyingListsStartsAgain` (`internal/storage/archive`).

**Cost.** None for an ordinary restart.
