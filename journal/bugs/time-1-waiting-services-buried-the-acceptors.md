# time-1. Hundreds of waiting services buried the acceptors in probes

**How it showed.** With 240 simulated services and a burst on acceptors that were short of CPU, locks lasted 9 s. In the lab, `harborline` at 15,000 a second took 5.4 to 6.6 s on six cores, and 11.8 s on four.

**Cause.** Both ends took every silence for loss. A service sent some fifteen probes and pings for each vote, and the acceptor probed for answers that were in its own socket. Those packets were the queue. Clients then suspected the acceptor, and sent everything to the next one too.

**Fix.** In `transport/unread.go`:

- A process measures how far it is behind in reading, and does not probe for an answer that may be waiting there.
- An acceptor says so in its packets. Its peers then probe it every 125 to 500 ms, and do not suspect it meanwhile.
- No ping is sent while the link is probing. A service's later probes slow down to one in 100 ms, and it spaces its timers by the queue at its acceptors.

**Test.** `TestP4HoldsWhenHundredsOfServicesWaitForAcceptorsThatAreShortOfCPU` (`verify/sim`). In the lab on four cores, five runs took 2.8 to 4.4 s.

**Cost.** Two bits of a frame's flags, which older builds ignore. While an acceptor is at least 10 ms behind, a lost packet can wait 125 to 500 ms, and its death is noticed up to a second later. A service finds a healed link in 100 ms, and not 25.

**What failed.** Spacing by the service's own measurements alone: the first flood is sent before any late answer has come, and with core-1's fix 8 runs of 14 missed. The flag alone kept P4 in the simulator, but took 7 s in the lab on four cores, where every wake-up takes the acceptors' CPU.
