# lead-28004. After one group of two had lost its disks, a backup that lacked confirmed SQL was called whole

**Fixed.** The search of suspected wrong answers at `aeb32630` found it.

**How it showed.** A service, its database and its store's home group were lost together. A dump that lacked 20 ordinary writes, of which the last was 12 s old, was served with no operator's word.

**Cause.** Only a mark's count stands for such writes, and it went to [the home group](../home-groups.md) alone.

**Fix.** A store has two home groups, and posts to everybody while it cannot hear a majority of both. To post to every group once a minute would have been cheaper, and would have weakened the promise of five seconds.

**Tests.** `TestABackupIsFoundThoughAnyOneGroupHasLostItsDisks`, and the planted bug `one-home-group`.

**Cost.** In a cluster of several groups, posts that only raise a count double. To lose the disks of both homes at once still loses the count.
