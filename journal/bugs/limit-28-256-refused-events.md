# limit-28. 256 refused events of one key stopped the whole outbox

**Fixed.** The review of the documents' warnings found it. It has the cause, the fix and the test of [case-1004](case-1004-stuck-events-stopped-the-outbox.md).
