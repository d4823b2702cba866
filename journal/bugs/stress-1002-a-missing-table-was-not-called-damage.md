# stress-1002. A missing or short table gave an error other than `ErrDamaged`

**Fixed.** Found by the outside search under stress.

**How it showed.** An embedded store with a table missing refused to open, but in Pebble's own words. A program that restores a backup on `ErrDamaged` did nothing.

**Cause.** The store took for damage only what Pebble marks as corruption.

**Fix.** Whatever stops the tables from opening is damage, unless the disk caused it or the format is unknown. The acceptors' archive has the same rule.

**Test.** `TestDamageIsAnError` (`store/embedded`).

**Cost.** None.
