# mix-102. After two services were restored together, a repair applied a retry's work again

**Fixed.**

**How it showed.** Two services on one server were restored, and a client retried a keyed booking, which committed since neither had the key or its copy. The repair was aborted at the key's service, and applied at the other, which then had the booking twice. So it did if the retry came after that repair.

**Cause.** A repair looked for the key only at the service that keeps it.

**Fix.** At any other it claims the key's copy, and is declined if another transaction has that.

**Test.** `TestARepairDoesNotDoubleARetryThatNoCopyStopped`.

**Cost.** One claim in a repair. An entry whose key is not known needs [a statement of it](mix-108-a-lost-key-that-no-acceptor-knows.md).
