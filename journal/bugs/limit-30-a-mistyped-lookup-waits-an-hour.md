# limit-30. After a majority's restart, a lookup for a mistyped service waited for the whole retention

**Fixed.** It is another name for [open-21](open-21-a-lookup-for-no-service-waits.md).
