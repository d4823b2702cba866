# case-1009. With a small `sql_select_limit`, a key's events were published out of order

**Fixed.** The server cut short the list of undecided events. It has the finder, the cause, the fix and the test of [case-1006](case-1006-a-relay-with-the-pools-settings.md).
