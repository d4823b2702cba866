# disk-9. `--rejoin-if-empty` deleted files in a directory that was not empty

**How it showed.** With a wrong `--data`, a folder called `archive` was deleted.

**Cause.** It asked only whether there was a label.

**Fix.** It refuses unless the directory holds only what an interrupted formatting leaves. `rejoin` refuses a `log` or an `archive` that no acceptor wrote, and neither deletes anything.

**Tests.** `TestRejoinIfEmptyLeavesADirectoryThatIsNotEmptyAlone` (`internal/server`).

**Cost.** A directory that has lost only its label needs `keelwright rejoin`.
