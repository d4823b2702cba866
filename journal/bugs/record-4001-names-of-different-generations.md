# record-4001. A backup was served if its credential's names had different generations

**Fixed.**

**How it showed.** The outside check of clients' records had two services in one store, of which one had once been given a word. It restored a backup that lacked 100 commits of the other, and started that with a new credential for both. It was served, and a key committed twice.

**Cause.** A process is shown one board for all its names, and looks only for the marks of the latest generation there.

**Fix.** An acceptor shows each name's current marks in that generation, and has them give up no epoch that they did not (`identity.OneBoard`).

**Tests.** `TestABackupIsRefusedThoughItsNamesHaveDifferentGenerations`, and the planted bug `one-names-word-covers-another`.

**Cost.** If the names are joined while a commit that one's word gave up is still listed, the store needs a second word.
