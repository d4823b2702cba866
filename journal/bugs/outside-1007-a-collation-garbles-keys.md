# outside-1007. In MariaDB, a connection's collation garbled keys, results and events

**Fixed.** The outside search of the stores' settings found it.

With `init_connect = 'SET collation_connection = utf8_unicode_ci'`, a repeat of a key got another id, results and events had `?` for some bytes, and after a change of setting the same key committed again.

**Cause.** The driver sends bytes as a text parameter, and the server converts that from the client's character set to the connection's. A claim and an event were written in that way, on a session that has the application's settings.

**Fix.** Both send hexadecimal text, and the server decodes it. Literals were rejected for events, since an ORM that keeps prepared statements would keep one for each.
`Open` and every new connection refuse the character sets in which even ASCII has other bytes, and name the setting.
The new test also showed that MySQL counts a statement's age from a session's fixed `timestamp`, so the store ended healthy sessions as stalled. `Open` refuses that too.

**Cost.** A claim or an event takes twice its size on the way to the server, and a new connection one more round trip. No format changes.
Keys that were saved garbled cannot be read back, so on such a server a key from before the upgrade counts as unused.

**Tests.** `TestConformanceUnderAwkwardSettings` runs the stores' suite under two sets of character sets, modes, limits and driver options.
`TestACharacterSetThatDoesNotExtendASCIIIsRefused` and `TestAnEventKeepsItsBytesWhateverMariaDBMakesOfText` have the rest.
