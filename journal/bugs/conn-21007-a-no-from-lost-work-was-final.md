# conn-21007. A joined handler that lacked the try's earlier work had the last word

**Fixed.** The search of the clients and connectors at `aeb32630` found it.

**How it showed.** A function opened an account and then used it. The replica died between the two calls, so the second ran in new work at another, and declined with "there is no such account". `Run` returned that, and made no further try.

**Cause.** A step says which work it builds on, and a joined call does not. The caller noticed lost work only by a receipt with another opening, and a call that declined or failed had none.

**Fix.** The caller's tally judges whether the work was lost before it believes a failure, and then ends the try as a conflict (`failIfLost`, in `internal/steps/tally.go`).

- A decline that a process lets pass shows that it had run no other call. So a receipt of that very service, from before the call began, is of work that has gone.
- Any other failure of a joined call now carries the call's receipt, whose opening the tally compares. An earlier release only releases that work.

HTTP, gRPC and the agent of every library share that code. To put the opening in the ticket would keep the handler from running at all, but a ticket has one version, which every service would have to learn first.

**What is left.** The function still sees the handler's answer in the try that is then repeated.

**Tests.** `TestANoFromAHandlerThatLackedTheTrysWorkIsTriedAgain` (`verify/e2e/middleware`), directly and through another service, and `TestANoFromAProcessThatLacksAnEarlierCallIsAConflict` (`internal/steps`).

**Cost.** A joined call that fails, other than by a conflict or a lone decline, has a receipt in its reply and causes one release. A booking costs no more.
