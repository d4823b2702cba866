# lead-28003. An empty disk counted in a store's check, and a key committed twice

**Fixed.** The search of suspected wrong answers at `aeb32630` found it, in groups of three, four and six.

**How it showed.** One acceptor was away during an order. Then it was back, another was down, and a third had rejoined with an empty disk. A backup from before the order was ready within 200 ms.

**Cause.** The check counted any majority's lists.

**Fix.** [Only a disk that has the record counts](../who-has-the-record.md) towards new work, keys, denials and floors. Any disk still counts for finishing parts. The same holds of a disk that is found to be old.

**Tests.** `TestADiskThatMayLackACommitLetsNoWorkBegin`, and the planted bugs `partial-disk-lets-work-begin` and `old-disk-keeps-the-record`.

**Cost.** A service that starts or fails over takes no new work while a group's only majority includes such a disk. Its log and `status` name the disk.
