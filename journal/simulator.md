# The simulator

The protocol, the node and the boot had never run under faults when this was written. The bugs that it found are in
`docs/bugs.md`.

## What is real

The link is the real one, not a queue of messages. That is dear, but two of the seven bugs were in the seam between
sessions and the protocol: a late handshake that displaced a live session, and a keepalive as long as the wait for
witnesses. A message-level network would have had neither.

The file system is our own. Pebble's crashable one loses blocks of 4 KiB, in map order; these logs have segments of 1 to
4 KiB and must replay exactly. The log's salts now come from the seed for the same reason.

## Knowing what is saved

The oracle asks no acceptor. It decodes each batch when the file system syncs it. It was wrong twice, both times by calling
a value saved too early, which showed as a false alarm:

- "F+1 disks hold it" is needed before anybody is told, but is not enough to make a value saved. A wiped disk and one other
  accepted ballot 0 after an abort had been chosen; the quorum rule rightly ignored them. So there are two checks. Nobody is
  told without F+1 disks. And nothing may differ from what anybody was told, or from what F+1 disks hold that had lost
  nothing since the series opened.
- Opening a log syncs a copy of its last batch before the manifest lists the new file. A boot that died in between, and then
  lost power, had never had that batch. Such a batch now counts once the directory is synced.

## The conceded case

An old disk that nobody contradicts can complete a bare majority while F others are out of reach. Keeping roll-backs away
from cuts would have hidden every bug near that case. So the simulator goes there on purpose, and lets a run off only if all of
this holds: the setting is not strict; an acceptor counted a trusted quorum while the old disk still claimed its past and F
members had really been out of its reach; and what broke is a second outcome for a transaction older than the harm. A separate
check demands that a witness who can reach the acceptor is heard within the second.

That check was itself wrong in 5 of 100,000 seeds at `12443ef`, all with a replacement machine. In four the witness had not been
told the new address, and could not reach a member that had it; in one the witness was the replaced machine. A witness's
second now begins once it has the address, can talk to a member that has, or is dialled by the replacement itself.

Independent faults met the case in 0 of 3,000 seeds. With `handOver`, which arranges it, it was 10 of 2,354.

## A closer's death has to be arranged too

Seeds 1 to 1,000 missed the planted bug `lists-merged`. In them a closer found an accepted list 8,242 times, and merging would not
have changed it once. That takes a member with votes that the list leaves out, and the first closer's death within one sync of its
list being accepted. `interruptClosing` cuts a member off with the clients, and kills the closer at that moment. The bug now
fails 53 of those seeds.

## A half-dead minority is worse than a dead one

The first version mostly killed or cut off the acceptors that it did not heal, and after three fixes passed 3,000 seeds.
Making them flap instead failed P4 in 6 of 2,354. A bare majority trusted a restarted disk only after a whole second in which
F+2 members had not looked reachable, and a member in a crash loop never allowed that second.

The wait is now also bounded by answers: half a second without a new one, remembered for a second. Without the memory each
phase would wait again, for longer than a rival closer's patience. The price is that "unreachable" in the conceded case
includes a member that has been silent for half a second within the last one.

The keepalive went from 1 s to 400 ms, so that idle witnesses arrive in time. An idle session now costs 306 packets a minute.
With 60 acceptors, and pings on a common beat, two idle service processes each used 1.2% of a core on a crowded machine.

## Cost

A seed simulates about 6 s. At `ece1611`, seeds 1 to 11,266 passed, 76 of them conceded. The last 6,257 took 727 s of CPU
on a crowded machine, or 0.116 s each.

## What it cannot see

- TLS, Pebble, sockets, and the goroutines of the SDK and the server.
- Load. It has tens to hundreds of transactions a second, so the bounds on queues are never met.
- A second bad disk in one group, except that any number may be wiped (safety only).
- The model store's `Sync` covers every change made before it, returned or not, which is more than the contract demands.
  That hid the bug in which a participant settled an epoch while a `Commit` was running.
- In the strict setting it always heals F+2 members.
