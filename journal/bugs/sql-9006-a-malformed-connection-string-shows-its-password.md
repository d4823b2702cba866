# sql-9006. The error for a malformed connection string can show its password

**Fixed.** It was listed as a limit of the drivers, which hide a password only where they can tell it from the rest.

**How it showed.** `keelwright database check` and `Open` passed on the driver's error. These strings cannot be parsed, and the error had all or a part of the password:

- `host=db port=x password = secret`, with spaces around the last sign;
- a URL whose password has an `@` and a space that are not encoded;
- `user:sec/ret@tcp(db)`, which lacks its database.

**Fix.** No store or command passes on any text of a string that could not be split (`internal/connstring`). If only an option is wrong, the error has the driver's reason without the string.
A string that can be split is taken at its word, so an error of connecting names whatever it gives as the host, the user and the database.

**Test.** `TestTheErrorForAMalformedConnectionStringHasNoneOfItsPassword` (`cmd/keelwright`).

**Cost.** None.
