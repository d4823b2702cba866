# lang-2104. A thread's large argument hid its handle

**Fixed.** The check of the libraries' fixes found it. Half a handler committed.

**Cause.** A search that reached its bound counted as finding no handle.

**Fix.** It counts as finding one, and the bound is 20,000 objects.

**Test.** `test_started.py`.

**Cost.** A worker that holds so much aborts the try that starts it.
