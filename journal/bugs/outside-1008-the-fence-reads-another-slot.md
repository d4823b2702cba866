# outside-1008. In MariaDB, a connection's collation makes a move lose rows

**Fixed.** The search of what the databases really promise found it.

**How it showed.** With `collation_connection = utf8_unicode_ci`, about one confirmed row in two hundred was in neither shard after `shard add`.

**Cause.** The server converted the key of a slot's record as text. A last byte of 128 or more became `?`, which names another slot.

**Fix.** The key is sent in hexadecimal. The script was rerun with its table declared.

**Test.** `TestTheFenceReadsItsOwnSlotWhateverTheConnectionsCollation` (`verify/e2e/shards`).

**Cost.** There is none.
