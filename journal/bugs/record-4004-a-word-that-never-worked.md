# record-4004. A refusal named a word that never worked

**Fixed.**

**How it showed.** The outside check of clients' records moved two services into one new store, under one credential. One had been given a word before. With the word that its refusal named, the process neither served nor stopped.

**Cause.** The refusal named the generation after that of the first name, which the other had used.

**Fix.** An acceptor answers with the highest generation of any of the names.

**Test.** `TestOneWordSuitsNamesOfDifferentGenerations`.

**Cost.** None.
