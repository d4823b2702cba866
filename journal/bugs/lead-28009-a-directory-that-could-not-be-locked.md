# lead-28009. Where `flock` failed, a second `Open` destroyed an embedded store

**Fixed.** The search of suspected wrong answers at `aeb32630` found it, by having `strace` answer `flock` with `ENOLCK`. No real file system that does so was tried.

**How it showed.** A program opened its store a second time under another name, and both calls succeeded. After 1,500 orders and a crash, a segment of the log was missing and the store could not be opened.

**Cause.** [disk-7](disk-7-a-second-open-by-another-name.md)'s lock took every error but `EWOULDBLOCK` for success. The second `Open` deleted the segment that the first had made ready.

**Fix.** `Open` and the upgrade refuse a directory that they cannot lock, and give the system's reason (`store/embedded/directory.go`). So does a build for a system that has no `flock`, except Windows, where Pebble's lock is on the file itself.
An acceptor's directory was read for the same mistake. It already refuses on any error of its lock, and its process opens the directory once.

**Test.** `TestADirectoryThatCannotBeLockedIsRefused` (`store/embedded`).

**Cost.** A store on such a file system no longer opens, and must be moved.
