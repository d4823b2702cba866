# core-200. A slow store is late with a backlog of aborts after a replacement

**Open,** in odd groups. It is a miss against P4. No outcome changes. Some backlog is too long for any design, but one call for each of these parts would take only 1.3 s.

**How it showed.** A machine was replaced while a store was down that held 128 parts of transactions that had to abort. The store took 10 ms for each call, one at a time. Its last lock went after 5.9 s. With 100 parts it took 4.8 s.

**Cause.** Each such part costs the store four or five calls. One is the look in its register, from [core-9's fix](core-9-a-replaced-machine-changes-an-abort.md). Without that the same backlog takes 4.6 s, and one of 150 parts 5.3 s.

**Test.** `TestASlowStoreDiscardsItsBacklogInTimeAfterAReplacement` (`internal/protocol`). Its case with 128 parts is expected to fail.

**Why it stays.** To drop the inquiries that come during the look gained almost nothing. To do without the look brings back a split, which is worse, and a read from before the abort misses whatever a replica has accepted since.
Fewer calls would only move the limit: a store that takes one at a time is late with some backlog.

To read the roster from only one part of each transaction left 38 parts held after five seconds, where 70 are now, and was not kept. [The window](../a-window-at-the-store.md) does not help, since these parts were prepared before the store became slow.
