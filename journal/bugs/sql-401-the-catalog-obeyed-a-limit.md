# sql-401. In MariaDB, the store read only part of the catalog

**How it showed.** With `sql_select_limit = 1000` and 1,100 procedures, a trigger's write to a MyISAM table survived an abort.

**Cause.** The store's own reads obeyed that limit.

**Fix.** The store's sessions set each variable that they rely on. See [mariadb-checked-at-open.md](../mariadb-checked-at-open.md).

**Test.** `TestTheSurveyIsWholeWhateverTheServersLimitOnRows` (`store/mysql`).
