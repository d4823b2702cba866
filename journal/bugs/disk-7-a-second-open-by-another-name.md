# disk-7. A second `Open` of an embedded store, by another name, lost synced votes

**How it showed.** One process opened its store by a relative path, and again by an absolute one. The first store then synced a vote, and after a crash it had none.

**Cause.** Only Pebble's lock kept out a second `Open`. It compares names, and a process may take an `fcntl` lock twice. The second `Open` dropped the segment that the first was writing.

**Fix.** `Open` takes `flock` on the directory (`store/embedded/directory.go`). That lock also survives a copy of the files that the process makes itself. Where a file system has no `flock` for a directory, as NFS may not, only Pebble's lock was left, until [lead-28009](lead-28009-a-directory-that-could-not-be-locked.md).

**Test.** `TestASecondOpenByAnotherNameIsRefused` (`store/embedded`).

**Cost.** None.
