# lang-1008. `executemany` wrote a generator's last row every time

**Fixed.** The outside search of the libraries found it. Three lines of an invoice committed as the last one, three times.

**Cause.** The generator ran to its end before any row was encoded.

**Fix.** Each row of an iterator is copied deeply as it comes. If the iterator raises, the earlier rows are written, as by psycopg. Running the generator in the statement's turn was rejected, since that may be run twice.

**Test.** `test_same_as_plain.py`.

**Cost.** A copy of each row. One that cannot be copied aborts the try.
