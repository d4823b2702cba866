# check-4202. A repeated `Submit` waits out a pause, though its transaction is decided

**Open.** Found by the audit's `pause-operator` (seed 795635192). No answer is wrong, no lock waits, and `Lookup` answers at once.

**How it showed.** A transaction committed just as a pause began. Its client had given up after 6 ms, submitted it again, and was told *committed* 7.8 s later. The audit had excused most such waits (loose-17), and now counts 149 in that run.

**Cause.** A client that knows of a pause sends no submission that names the service (`call`, in `internal/sdk/client.go`). An acceptor that gets one refuses it before it looks for an outcome (`onSubmit`).

**Not yet tried.** It takes a question that is answered if the outcome is known or on its way, and that otherwise changes nothing. There is none, and two shorter ways were rejected on paper.

- To look the id up aborts a saved transaction that was never sent, which the guide says will wait.
- To send the repeat keeps it in the client's window for the whole pause, where enough of them refuse the other services' work.

**Test.** `TestARepeatOfACommittedTransactionIsAnsweredInAPause` (`internal/ops/pause`) is expected to fail.
