# load-24001. A closing that had to wait queued the same commits again and again

**Fixed.** No answer was wrong. The fix was shown by counts, and the load that found it has not been run again.

**How it showed.** The search under load at `aeb32630` gave six acceptors and 700 services more than their machine could carry, and a blackout of two seconds.
In the worst run an acceptor grew to 8.8 GB, and was still growing 50 s after the load had gone. Locks were held for 63 s, and `passOn` took 74% of the state machines' time. An acceptor passed 800 MB in 6 runs of 15.

**Cause.** The services were behind, so no mark covered the commits of the epochs that began to close. A member must then have the closer save those commits before it answers, and the closer asks again meanwhile.
Each recovery added a commit to the epoch, and at the next repeat `passOn` gathered all of the epoch's commits again, and queued them behind the last copy. One piece leaves for each round trip and sync, and those waited behind the gathering.
A build with counters saw 54 first copies and 1,020 repeats at one acceptor.

**Fix.** A session loses nothing, so nothing is repeated on it. `passOn` queues no more for a member until that has saved what it was last sent, and then sends only the commits that came later. What waits for a member is therefore no longer than the lists themselves.
A repeat also no longer reads every service's list to learn that it must wait. It first asks the list that last had a commit of the epoch.

**Why it is safe.** The rule is as it was, so the model is unchanged: a member gets no report and no list until it has saved every uncovered commit that the epoch has *now*. The pieces add up to the copy that it used to get.
A new session starts from the beginning. So does one in which a service has gained a store since, because a service without one is left out.

**Options.** To wait for the receipt and then send everything again was tried by the search, and kept two runs under 440 MB. It still copies a large epoch once for each round trip.
A fixed bound on the queue would need a second way to resume, and has nothing left to bound.

**Cost.** None for a booking: a service that is at work has no such commits. No format or message changes.
Those two trial runs still took 9 and 19 s to settle, so late locks after a blackout under overload remain, as [open-22](open-22-a-large-fleet-after-a-blackout.md).

**Test.** `TestACloserPassesOnEachCommitOnceHoweverLongItWaits` holds the receipts up for ten seconds while the epoch gains parts. One commit was passed on 54 times when its holder closed the epoch, and 28 times when another member did. It now allows one for each pair of members.
It also catches the planted bug `late-commit-is-not-passed-on`.
