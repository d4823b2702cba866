# user-1003. A space after a comma in `--acceptors` became part of the address

**Fixed.** Found by the outside search as a new user.

**How it showed.** `init` exited 0. Once the folders had been handed out, two acceptors failed to look their own hosts up.

**Cause.** Only an address's port was checked.

**Fix.** Spaces and a byte-order mark are trimmed. `init`, `add` and `replace` refuse a host that is neither an IP address nor a name, and the first two an address that is given twice in two spellings.

**Test.** `TestAnAddressIsReadAsItWasMeantOrRefused` (`internal/config`).

**Cost.** None.
