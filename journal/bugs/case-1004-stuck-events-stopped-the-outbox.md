# case-1004. Stuck events of 4 MiB in all stopped the whole outbox

**Fixed.** It shares its fix with [limit-28](limit-28-256-refused-events.md) and [case-1005](case-1005-one-silent-event.md).

**Found by** the outside search of the guides' cases.

**How it showed.** Five refused events of 900 KiB kept every other topic's events in the outbox.

**Cause.** Each batch was the first events of the table, and the next began only when all of it had been tried.

**Fix.** A *line* is the events of one topic and key. The relay now passes over any line that is being sent or has failed, however many there are. Failed lines are tried in batches of their own, in turn. A batch that takes over 100 ms goes on beside the next. The relay gives up its lease only if nothing at all has been stored lately.
To leave the failed keys out in SQL was rejected, since their number has no bound.

**Test.** `TestOutbox`, in its cases "stuck" and "refused" (`verify/e2e/outbox`).

**Cost.** Each pass reads the topics and keys of all stuck events, and the relay keeps a few dozen bytes for each failed line. A batch takes one more query.
