# part-55. A test's late batch was cancelled before it met the fence

The fault was the test's. No fence failed.

**How it showed.** On a busy machine, `TestABatchThatArrivesLateIsFenced` gave up waiting for the part to be listed, about once in a hundred runs.

**Cause.** When its connection breaks, pgx asks the server in the background to cancel the statement. That request usually came while the proxy still held the batch, and did nothing. When it came later, the server's lost answer was "canceling statement due to user request", and the batch had no effect. It could do the same to the batches that were meant to be fenced, and the test then passed without showing anything.

**Fix.** The proxy loses those requests (`LoseCancels`), in this test and in the SQL stores' test of a prepare that lands late.

**Test.** The same one, with nine processes on one core. It had failed 3 times in about 250 runs, and then passed 450 times out of 450.

**Checked** by somebody else: [as strict](../review-of-changed-checks.md#lost-cancel-requests).
