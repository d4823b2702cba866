# load-24002. Where parts are shown, a short blackout cuts the rate for as long as the load lasts

**Open.** No answer is wrong.

**How it showed.** The search under load at `aeb32630` ran six acceptors near their machine's capacity, with parts listed as every SQL store's are, and a blackout of two seconds.
Of 10,000 bookings a second, none failed before it, and 2,000 to 4,500 committed afterwards until the run ended. Locks were held for up to 7.1 s. That happened in 5 runs of 5, and not with three acceptors, or without listing.

**Cause.** A service whose vote has waited half a second shows its part to every member itself. `showAgain` then repeats each unanswered `Show` at every review and board, and an acceptor writes each repeat anew. That work keeps votes late.
The test confirms the repeats: one part is shown nine times to three members in a second, in sessions that never end. That they alone sustain the collapse is inferred from profiles.
[load-24001](load-24001-a-closing-queued-its-commits-again.md) took another 27% of those acceptors' time. It is fixed, and this load has not been run since.

**Until it is fixed,** keep the load under three quarters of the capacity, where it did not show, or cut it after a blackout.

**A fix** would repeat a `Show` only in a new session, after a later board, or with a wait that doubles. An acceptor drops one silently when it has no room, so some repeat must stay, and the five seconds must be timed again. It was not tried.

**Test.** `TestAPartIsShownOnceToAMemberThatIsSlowToAnswer` is expected to fail.
