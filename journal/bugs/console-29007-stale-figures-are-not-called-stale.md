# console-29007. A page of a console that has stopped does not say that its figures are stale

**Open.** Found by a trial of the console in a browser at `aeb32630`.

**How it showed.** A transaction's page was open when the console was stopped, and it only faded. Behind a proxy it said "Bad Gateway".

**Cause.** The word is only in the page's header, which scrolls out of view.

**Test.** `TestAPageSaysWhereItsReaderLooksThatItIsStale` (`cmd/keelwright`), which is expected to fail.
