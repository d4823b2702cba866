# load-24004. With six acceptors and listed parts, the main job collapses with no fault

**Open.** No answer is wrong.

**How it showed.** The search under load at `aeb32630` ran `harborline` on 32 quiet cores with six acceptors, and with parts listed as every SQL store's are. Of 30,000 bookings a second, 44% failed. Without listing none did, and with three acceptors 1 to 2%.
In a rising load, 25,000 a second held and 30,000 did not. When the load fell back to 20,000, only 4,000 to 8,000 committed.

**Cause.** It has not been traced. We suspect [load-24002](load-24002-shown-parts-keep-a-queue-going.md), set off by a plain queue: once a vote has waited for `coordinatorsTurn`, its service shows the part to every member, although the coordinator is alive and has already asked them.

**Until it is fixed,** keep such a cluster at or under 20,000 a second on that machine. Two runs of three carried that before they were overloaded, with the host taking 15 to 19%.

**A fix** would have the coordinator give a vote back when it cannot list it, in place of that timer. It was not tried.

**Test.** `TestAQueueDoesNotMakeAServiceShowWhatItsCoordinatorIsListing` is expected to fail. It shows the suspected trigger, and not the collapse, which takes 32 cores.
