# sql-173. In PostgreSQL, a function in C escaped under one of the server's names

**How it showed.** In an attack on [sql-10](sql-10-a-session-setting-slips-in.md)'s fix. An unknown extension had `area(its_type, text, bool)`. A joined statement called it with literals, named no type, and was not refused.

**Cause.** An extension's function was taken to be reached only through its types if the server had any function of that name.

**Fix.** The server must have one that would be chosen first: with as many arguments, the same types in the other places, and `text` in the place of a string type (`store/postgres/extensions.go`).

**Test.** `TestCodeInCIsRefusedOnlyWhereItIsReachedAndNotTrusted` (`store/postgres`).

**Cost.** While such an extension is not marked, a statement that uses that name is refused, even if it means the server's function.

**Attacked** by somebody else, who found six more ways, with implicit casts and operators among them ([sql-221](sql-221-more-ways-to-an-extension.md)).
