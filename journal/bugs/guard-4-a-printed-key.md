# guard-4. The commands printed the private key in `KEELWRIGHT_PROFILE`

**How it showed.** With a profile's text in the variable, `status`, `console`, `serve` and their help printed its key.

**Cause.** The variable was the flag's default, which the help shows, and `config.Load` quoted it as a path.

**Fix.** The default is hidden, and `Load` refuses a profile's text without quoting it.

**Tests.** `TestNoCommandPrintsTheKeyInTheProfileVariable` (`cmd/keelwright`).

**Cost.** None.
