# disk-4. The embedded store deleted its intact tables when it found damage

**How it showed.** After one wrong bit in Pebble's manifest, or the loss of the empty file that names it, `Open` failed, but had deleted every table first.

**Cause.** `Open` let Pebble write before it compared the tables with the log. Pebble took the damage for a torn tail, and removed what the rest of the manifest did not list.

**Fix.** `inspect`, in `store/embedded/replay.go`, first reads the log and the tables without writing. It goes on only if together they have every record. Tables with no log are damage, and never a new store.

**Test.** `TestAnOpenThatFindsDamageDeletesNoTable` (`store/embedded`).

**Cost.** `Open` reads the log and Pebble's manifest twice. It adds no sync.
