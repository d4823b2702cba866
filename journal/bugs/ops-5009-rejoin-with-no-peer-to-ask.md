# ops-5009. `rejoin` takes a stale profile if no peer can answer

**Open,** as a case of [guard-5](guard-5-a-revoked-key-and-a-new-disk.md), whose marked test has it. The search of the operator's tools found it, and saw no harm.

**How it showed.** The only peer ran `9d016a19`, which cannot answer. The acceptor then learned the layout from its peers, and all 446 bookings were right.

**Cause.** A stale profile and a current one look the same while nobody answers. To refuse both would leave no way back for a group that has lost most of its disks.

**What changed.** The command says that nobody answered. That is no fix.
