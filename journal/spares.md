# Spares, so that an even group heals itself

**Problem.** A dead acceptor stayed dead until a person ran `replace` with the CA's key. Six then survive one more death, not two, and no longer a zone.
`replace` also rewrote every service's profile, and could not bring a lost disk back at its address ([adopt-2](bugs/adopt-2-a-lost-disk-could-not-return-at-its-address.md)).

An even group can afford to do this unasked. A series names one disk for each seat and any other abstains, so no outcome depends on whether the old machine has really gone. [An odd group cannot](a-replaced-machine-is-a-bad-disk.md).

## Who decides

The design was that a spare takes a seat once a majority of the others has saved that. `verify/model/seats` agrees that this changes no outcome. But it also shows what the argument had left out: each seat that is given takes a voter from every open series, and one that loses half can never close.

| rule | result in the model |
| --- | --- |
| A majority of the others saves the change. | With a partial partition, two majorities give two seats of four away, and the open series is lost. Two spares can also both get one seat. |
| The same, but a member agrees only if every open series keeps a majority. | Still lost, since neither majority has heard of the other's change. |
| One change in each turn, by Paxos, with no look at the series. | Three turns in a row lose a series of six. |
| **One change in each turn, and each member looks.** | Chosen. Safe with four and six, an old disk, three rivals and false suspicions. |
| A spare also votes in the older series. | Two outcomes, with one old disk. |

Two old disks allow two changes in one turn. Layouts then merge as after two operators' `replace`, so outcomes are still safe.
Pledges that lapse after a while would have spared the log record. We argued that a paused leader outlasts them, and did not build it.

**Changes that linger.** Paxos may find a change that one member accepted long ago, and depose a healthy member just when another has died. So whoever has accepted one sees it through at once, and phase 2 looks at the series again.

**Silence** counts only while a member runs and has a majority. Otherwise the first four to meet after a long partition would give the other two seats away. A member whose disk hangs counts as silent.

**Zones.** With one spare, a zone's outage of over a minute would leave three seats in the spare's zone for good, and the group would no longer survive that zone. So a seat that made a zone vital moves to a spare in a zone with room, which is usually the old machine.

## How a spare proves its seat

Every peer knows an acceptor by its certificate, and no CA is at hand.

| option | result |
| --- | --- |
| A certificate for every seat, given to the spare beforehand. | It could take any seat at any time. |
| Peers map the spare's own name to a seat, by their layouts. | A machine that has moved, and is rolled back, plays one seat while it is counted in another. |
| The members sign an appointment. | Any peer could check it with no layout. But it needs signatures in the state machine, and a chain back to the profile's members. Not built. |
| **The machine signs a certificate for the seat, with its own credential inside.** | Chosen. It says what the machine is playing, and is believed only if the layout names that machine in that generation. Names, dialling and eviction work as for `replace`, and revocation, expiry and rotation as for the credential. |

The layout names the machine in the low half of the generation, which only broke ties before. A field of its own would be dropped by an acceptor of `3970b333` in another group, whose copy of the same generation would then win wherever it came first. This way no profile, layout or message of the commit path changes.

After enough moves no machine has the seat that a service's profile gives it. So a dial also accepts the machine that it expected, in any seat, as long as that is not known to have lost its own. Its word on the layout was taken before, too. That at first held only for the machines of a first profile, which was [core-20001](bugs/core-20001-moved-machines-locked-out-every-new-process.md).

A waiting spare has no session. It posts an offer to each member twice a second, over HTTPS. The members' own profiles say how long a silence takes, so a spare cannot hurry them.

## Figures

`spare-takes-a-seat` has six acceptors, two spares and 5% loss. One member dies and one is cut off, then two more die, and one comes back on an old disk. Each row is one run, on three cores of a busy machine. `healed_ms` runs from when the spare was due, and includes up to 0.2 s of the lab's polling.

| build | bookings a second | cores busy | first seat healed, s | second, s | failed | frozen locks |
| --- | --: | --: | --: | --: | --: | --: |
| a new series at each change of the layout | 3,000 | 2.85 | 4.5 | 5.5 | 0 | 0 |
| the same, for the first 48 s | 1,000 | 2.26 | 2.8 | 3.5 | 0 | 0 |
| a new series only once the spare is there (`eab38fcd`) | 3,000 | 2.87 | 5.8 | 4.6 | 0 | 0 |
| the same, for the first 48 s | 2,000 | 2.81 | 3.8 | 3.6 | 0 | 0 |

At 3,000 a second three cores are full, and the p99 is over 300 ms. So the target of 5 s is missed there by up to 0.8 s, and met at the lower rates. We expect it to be met with more cores, but have not run that.
Halving the number of series showed no gain above the noise.

The seat was given within 0.4 s of when it was due. The rest is the spare's next offer, a second for the transactions under way, and the closing of the earlier series.
Without an offer, the ordinary booking runs no new code. Each round of maintenance looks at six seats.

On twelve cores of a busy machine, at `cbe8f0ca`, one run of the whole scenario at its full rate healed in 2.4 s, and no booking failed.

## What the simulator found

Its seeds from 40,000,000,000 wait only 0.2 to 2 s, so most long faults cost a seat, and nearly every suspicion is false.

- **A leader told of a change before it had saved it** (seed 40000001271). A power cut then left only the spare knowing, and with two more members down nobody could finish the change. It now saves it first. If the leader and another member stay down in that state, the old machine still serves.
- **An emptied disk could not join a majority of spares** (seeds 40000001950 and 40000002816). That is the third point [below](#what-is-left). The healed majority now keeps one machine that the profiles list.
- **A late prepare can need an operator** ([core-8201](bugs/core-8201-a-prepare-that-outlasts-the-retention.md)). That is older than spares, and shows here because the faults are longer.

In all, 5,001 seeds ran as the code changed, the last 1,000 at `eab38fcd`. The first 4,001 gave about 7,000 seats. None had a wrong answer or lost an epoch, and 16 failed as above.
With core-8201 marked, one of 1,000 more failed: in seed 40000005735 the simulator itself held a `Hello` back for over five seconds after the healing. Seeds that hold messages back now keep their short faults, and the 600 from 40000005700 then passed.
Without the look at the open series, 17 of 200 seeds lose epochs, and 27 fail if half of the group suffices. A leader that ignores phase 1 passes those 200, since rival changes are rare, so only the model and a scripted test catch that.

## Putting disks on record, which was not built

The design also had the layout name each seat's disk, so that an opener need not guess that of an absent member. An emptied disk would take the next generation as a spare does. We only argued it, and found three obstacles.

- A change of seat needs a majority of the *others* that have caught up. An emptied disk must be able to return when it is itself needed for the majority, and when every disk is empty, as in a new cluster from the chart. That is a second rule, and it would let two changes into one turn.
- A disk also stops counting when its archive is lost or it is found to be old. Each of those would need a change on record before the member could vote in any new series, where today that takes no agreement.
- The disk's id needs a field of its own, and a group beside `3970b333` would still have to guess.

So `onLatestDisk`, `OfCommonestDisk` and `OfOneDisk` stay. An emptied disk that is started with `--spare` asks its group which seat it has, and keeps its generation.

## What is left

1. **A member that loses its seat stops voting at once.** The design had it vote on in its old series. So for the seconds until those close, a false suspicion costs as much as a true one.
2. **A disk is still guessed** for an absent member ([open-18](bugs/open-18-a-series-names-a-dead-disk.md)). See above.
3. **A spare's word is never taken** ([core-9004](bugs/core-9004-an-emptied-disk-cannot-find-spares.md)). An emptied disk that reaches only spares cannot learn the layout, and waits for a machine that its profile lists. So does a new process. `revoke` therefore lists the spares in the folder's profiles.
4. The simulator uses each spare once. A member that becomes a spare, and the files of a data directory, are tested only with real processes.
5. The lab's faults do not reach a spare's offers, which use TCP.
