# record-3001. A step committed though another replica declined the next call

**Fixed.** Found by the third outside check of the clients' record.

**How it showed.** With two replicas of a reservation service and no fault, a step committed alone in about half of 20 runs whose later joined call was declined.

**Cause.** That call opened work at the other replica, where it was the only one. The caller's rule for record-1002 left two calls of one name to that name's process.

**Fix.** The rule has lost that exception, so it holds for replicas as for shards.

**Test.** `TestADeclineAtOneShardEndsATryWithWorkAtAnother` (`internal/steps`), in its case with one name.

**Cost.** A decline and a call that overlap at one service always end the try. Before, that depended on which came first.
