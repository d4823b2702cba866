# guard-11. A service's reason reached an error's text unescaped

**How it showed.** A service failed a step as *invalid*, and the error of `Run` held a terminal escape and a forged log line.

**Cause.** That one cause had a message of its own, in `abortedBy`.

**Fix.** It goes through `printable.String`, as does the same message in `Submit`.

**Tests.** `TestAStepsReasonIsEscapedWhateverItsCause` (`internal/server`).

**Cost.** None.
