# Choosing a coordinator

**Problem.** Our scenarios kill, pause and cut off whole machines, and those were handled in milliseconds. We then tried
about forty milder and odder faults at 30,000 bookings a second, and three showed that a client should not choose its
coordinator at random. It had compared groups, but never a group's members.

All figures are p99s in ms from single runs of 7 s at 5% loss, on 20 cores of a machine that had other work. A fault lasts 3 s.

| | at random (`073ba9b`) | kept (`0be25aa`) |
| --- | --: | --: |
| 20 ms are added to one acceptor's links | 208 | 8.8 |
| one acceptor is cut off from the services, and from nobody else | 210, and 715 bookings failed | 8.0, none |
| three zones, 1 ms apart each way | 15.5 | 13.9 |
| three zones, 5 ms apart | 47.0 | 36.4 |
| nothing is wrong | 7.9 | 7.9 |

Three alternating runs of each on a quiet machine [bear this out](earlier-benchmarks.md#against-the-version-before).

## Three rules

1. **Shun one that is three times slower.** Counting the transactions that wait at each is not enough. By Little's law an
   acceptor that is thirty times slower then still gets one in sixty, and a p99 sees that. So a client also keeps the usual
   wait at each. It follows the *quickest* commits, because a slow service delays some commits at every acceptor. One
   transaction in 512 goes anywhere, so that a recovery is noticed.
2. **Prefer a nearer one, while it keeps up.** That saves one of a commit's three round trips between zones. Distance is the
   link's least round trip. The smoothed one grows with load, and would send every client to the same acceptor at once.
3. **Otherwise take the one with the fewest waiting.**

**A silent service** is the coordinator's to notice. It used to go on asking for 250 ms, in case the service had only stalled,
and meanwhile filled that service's limit and refused the rest. Now the first choice passes the transaction on at once, and it
is the second that is patient. If the service really has stalled, that costs one round trip which it would have waited anyway.

## What we tried

**Ignoring small differences** (`71c79b4`, removed). Rule 3 raises the median at peak from about 4.2 to 4.5 ms. Our guess is that the acceptor
with the fewest waiting has just answered, and so has just begun a sync. Counting only a difference of a dozen gave the median
back, but the second in which an acceptor became slow had a p99 of 124 ms, against 12. The p99 at peak was the same either way, and on
a second machine six runs of each could not be told apart. We care more for the p99, and the rule is simpler without a threshold.

**Weighing the count by the mean wait,** to avoid machines that stutter without being slow. On 114 machines, many of which did,
the p99 was 102 ms against 106. The services' machines stuttered too, and nobody can steer round those. It was not committed.

## A slow sole coordinator, and a slow replica

Clients never left a sole coordinator for being slow, because an idle member always looks quicker, and [spreading out had deepened the shortage](gathering.md#wrong-guesses).
They now move together, to the next member in order, once its quickest commits take 24 ms more than twice what a commit takes at another. No coalescing explains as much.

The first version (`ed351fbc`) compared with the others' usual waits. Those come from one transaction in 512, and rise slowly, so they were from before the slowness, and any stall of the whole machine
sent clients round the group. The other's wait must now be its latest, from at least 400 ms after the slowness began (`70aa2c88`). A client at 3,750 a second has such a sample about 200 ms later.
**One at 25 a second takes half a minute.** The acceptors would have to tell it. This is tested in virtual time, and not timed on a cluster.

A coordinator also keeps each replica's quickest votes, and passes over one that takes 15 ms more than thrice another's (`d9e0f547`, part-203). One transaction in 512 still goes there.
Steps do not avoid it. Acceptors must choose the same replica for a repeated call, and their measurements would differ.
