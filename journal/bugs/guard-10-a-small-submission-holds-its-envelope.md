# guard-10. A one-byte submission could hold 8 MiB of an acceptor's memory

**How it showed.** 25 transactions of one byte held about 200 MiB.

**Cause.** `Node.handle` delivered a large envelope's first message before it found that the rest was nonsense. The payload kept the whole envelope.

**Fix.** The message of a large envelope is delivered only once all of it has been decoded.

**Test.** `TestASubmissionHoldsNoMoreThanItIsChargedFor` (`internal/server`).

**Cost.** None.
