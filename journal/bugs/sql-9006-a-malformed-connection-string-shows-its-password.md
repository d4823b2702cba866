# sql-9006. The error for a malformed connection string can show its password

**A limit** of the drivers, which hide a password only where they can tell it from the rest.

**How it shows.** `keelwright database check` and `Open` pass on the driver's error. These strings cannot be parsed, and the error has all or a part of the password:

- `host=db port=x password = secret`, with spaces around the last sign;
- a URL whose password has an `@` and a space that are not encoded;
- `user:sec/ret@tcp(db)`, which lacks its database.

**What to do.** Keep the password out of the string, with `WithPassword` or `PGPASSWORD`.

**Test.** There is none.
