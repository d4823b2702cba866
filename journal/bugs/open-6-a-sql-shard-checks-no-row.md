# open-6. A SQL shard does not check whose rows are written

**Fixed.** It is [shard-1002](shard-1002-a-write-to-another-slot.md).
