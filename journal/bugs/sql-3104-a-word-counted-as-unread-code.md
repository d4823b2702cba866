# sql-3104. In MariaDB, the word "execute" in a comment or a string got a step refused

**Fixed.** The attack on the last fix of [limit-10](limit-10-a-handlers-locks-end-early.md) found it. That fix caused it, and it was never released.

**Cause.** Code counted as unread for that word alone, and for a hidden view's name within a string.

**Fix.** It now takes `EXECUTE IMMEDIATE` or `PREPARE … FROM`, and never a single `CALL`'s own text. A name in a string counts only if the statement has a backslash or a double quote, since the `sql_mode` then decides what is a string. It has no cost.

**Test.** `TestOnlyCodeThatIsBuiltOrHiddenCountsAsUnread` (`store/mysql`).
