# lang-1005. With `bytea_output = escape`, each repeat of a committed key was *unknown*

**Fixed.**

**Found by** the outside search of the libraries.

**Cause.** A borrowed connection gives its results as text, and the agent understood only the hexadecimal form.

**Fix.** It asks for `encode(value, 'hex')`.

**Test.** `TestALoanReadsAKeysValueWhateverItsOutputFormat` (`store/postgres`).

**Cost.** None.
