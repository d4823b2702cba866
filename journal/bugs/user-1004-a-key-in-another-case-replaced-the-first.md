# user-1004. A TOML key that was repeated in another case replaced the first

**Fixed.** Found by the outside search as a new user.

**How it showed.** A scenario with `[[event]]` and `[[Event]]` ran only the second, and passed. An acceptor ignored a `Listen` above its `listen`.

**Cause.** The decoder matches fields in any case, and finds repeats by their exact text.

**Fix.** Profiles, the authority and scenarios share one decoder, which refuses a key that is not in lower case. It also skips a byte-order mark, and names UTF-16.

**Test.** `TestAProfileIsReadAsItWasMeantOrRefused` (`internal/config`).

**Cost.** A file in which somebody has written a key with a capital must be corrected.
