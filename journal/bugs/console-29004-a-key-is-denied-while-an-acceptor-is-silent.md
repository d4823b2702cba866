# console-29004. The console denies a recent key while the acceptor that knows it is silent

**Open.** Found by a trial of the console in a browser at `aeb32630`.

**How it showed.** Keyed bookings were declined, and one acceptor was killed. A search for one of their keys said that it was not the key of a recent try, and did not mention the silent acceptor. With no acceptor up, it said so of any key.

**Cause.** `findKey` throws away the word of which acceptors answered. The message does say that a key which is not found may not have failed.

**Test.** `TestASearchSaysThatNoAcceptorHasAnswered` (`internal/ops/console`), which is expected to fail.
