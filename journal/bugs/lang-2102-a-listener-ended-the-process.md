# lang-2102. A pool's listener ended a Node process

**Fixed.** The check of the libraries' fixes found it. The first fix for lang-1004 caused it.

**Cause.** Listeners were given a joined client. Their later statements were awaited by nobody, and failed.

**Fix.** They get a client that runs nothing. A statement gets the result that it had on the real connection, and the try aborts if it was not made there.

**Test.** "a pool's listeners that do not depend on their caller abort nothing".

**Cost.** A listener whose statements differ each time aborts every try.
