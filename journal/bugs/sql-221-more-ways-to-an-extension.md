# sql-221. In PostgreSQL, there were more ways to an extension's code with no type in sight

**How it showed.** In an attack on [sql-173](sql-173-an-extension-borrowed-a-name.md)'s fix. Six joined statements ran an unknown extension's code, and were not refused.
They named its schema for a function or an operator, named an argument, left out one with a default, used an operator on literals that only the extension's fitted, or set off its implicit cast.

**Cause.** The store assumed that the server would choose its own function or operator of that name.

**Fix** (`store/postgres/extensions.go`). Operators get the test that functions had. A function with named, default or variadic arguments counts under its name, and so does any call with a schema.
An implicit cast from one of the server's types counts for every statement, as one of the application's own already did.

**Test.** `TestCodeInCIsRefusedThoughTheServerHasItsName` (`store/postgres`).

**Cost.** More statements are refused until such an extension is marked as trusted: all of them, if it has such a cast.

**Attacked** by somebody else, on reading and on versions 14 and 18. Nothing was found.
