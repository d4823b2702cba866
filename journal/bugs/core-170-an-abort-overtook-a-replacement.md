# core-170. An abort that overtook the news of a replacement could be changed

**How it showed.** In an attack on [core-150's fix](core-150-a-stranger-ended-the-doubt.md), in 12 of 200 random schedules. A member got a new machine's other messages before its layout, as after a lost packet.
The group aborted a transaction whose services were down, and a client was told at once. The replaced machine and an emptied member then had one service commit, and the other discarded its part. That broke P1 and P2.

**Cause.** [core-9's fix](core-9-a-replaced-machine-changes-an-abort.md) applies once a member has heard of the replacement, but the new machine counted as soon as it had said `Hello`.
Such an abort was not presumed, and needed no witness. When the layout came, [core-91's fix](core-91-an-old-abort-waits-for-a-service.md) took it for one in which the new machine had no part.

**Fix.** Two members exchange no ballot, outcome or list while they count different numbers of replacements (`Receive`, in `acceptor/sessions.go`). An abort for want of a record takes every member, so all have then heard.
The model already lets any message be lost.

**Tests.** `TestAReplacedMachineCannotSplitATransactionWhoseAbortOvertookTheNews` (`internal/protocol`), and the planted bug `abort-overtakes-the-replacement`.

**Cost.** At a replacement, the messages between two members are dropped for about a round trip, and then repeated.

**What failed.** To ignore only a member that knows more was not enough, since its `Hello` can be late too.

Somebody else has tried to break the fix, by reading for a message that is not repeated, and with 300 more random schedules of a replacement. No outcome changed, and a lock waited only where two disks were lost and a service was down.
