# lang-19. A driver was not told that its transaction had changed a setting

**How it showed.** Found while writing the random SQL. After `SET LOCAL DateStyle` or `client_encoding`, the driver still had the old value, by which it reads dates and writes text.

**Cause.** The proxy dropped the server's reports of settings.

**Fix.** It reports them within the application's transaction, and reports the connection's own again afterwards. Another encoding ends the work, since the store's own statements would be misread.

**Tests.** `TestADriverIsToldOfTheSettingsThatItsTransactionChanges` (`internal/agent`).

**Cost.** None.
