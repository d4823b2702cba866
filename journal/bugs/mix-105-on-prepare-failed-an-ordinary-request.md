# mix-105. `OnPrepare` failed an ordinary request whose write had committed

**Fixed.**

**How it showed.** The guide's handler answered a request that carried no transaction with 500, and its row stayed.

**Cause.** `OnPrepare` refused every context but a joined call's, although one handler serves both kinds of request.

**Fix.** In an ordinary request it calls its function at once, with a zero id.

**Test.** `TestAJoinedHandlerSavesItsTransactionsID`.

**Cost.** Nothing.
