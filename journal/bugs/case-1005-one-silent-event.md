# case-1005. One event that the broker did not answer slowed every other topic

**Fixed.** Each batch waited ten seconds for it, so only 23 events a second left. It has the finder, the cause, the fix and the test of [case-1004](case-1004-stuck-events-stopped-the-outbox.md).
