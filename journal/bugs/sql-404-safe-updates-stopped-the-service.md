# sql-404. With sql_safe_updates, a MariaDB service never served

**How it showed.** `Open` succeeded, and nothing more happened.

**Cause.** The server refused some of the store's own statements.

**Fix.** The store's sessions set each variable that they rely on. The application's statements still get the server's. See [mariadb-checked-at-open.md](../mariadb-checked-at-open.md).

**Test.** `TestTheStoreWorksWhateverTheServersDefaults` (`store/mysql`).
