# core-81. A restarted acceptor kept a resumed one's later epochs from being recovered

**How it showed.** In a test of [core-66](core-66-a-resumed-opener-kept-locks.md)'s fix. The one acceptor that had seen the resumed one get further came back at once. All three could talk, and a commit kept its locks for 10 s.

**Cause.** That fix takes every member's word for how far an opener has got, and a member that restarts may have forgotten.

**Fix.** An epoch is taken for an invented one only while no member has restarted since its series began.

**Test.** `TestARestartedMemberDoesNotVouchForAResumedOpener` (`internal/protocol`), and a planted bug.

**Cost.** None. An opener ends its series anyway when it hears of a restart.
