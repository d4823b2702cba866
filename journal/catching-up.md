# Catch up after every restart

**Problem.** A group survives one bad disk at a time, and has its slack back when the epochs from before that disk went bad are closed. For an empty
disk, or an old one that a peer noticed, we closed them after a second. An old disk that nobody noticed had to wait for the ordinary submit
window, about 25 s with everybody well. The lab's `two-disks` empties a second disk 5 s after a blackout, and it split bookings. So did draws 3227 and 4462.

## What we considered

| option | outcome |
| --- | --- |
| Have `status` show the wait (`f25a1db`). | It tells an operator, but disks do not read `status`. The lab still split bookings. |
| Notice more old disks. | It cannot be complete. After a blackout nobody remembers how far the other logs had reached. |
| Copy the peers' accepted values to the restarted disk, and leave the epochs open. | Not built. It would keep the 15 s for submitting. But it is a second way to repair a disk, with its own quorum argument and model, and it has to move the same digests. |
| Treat every restart as an old disk, and close its epochs after a second (`fda8fb9`). | Chosen. It removes a condition, and closing is already modelled for any moment. |

**The price.** A transaction that was begun before a restart, and is undecided a second after the member is back, is aborted or refused as stale. That
takes in slow votes, and saved transactions that were not yet submitted. P3 allows it, and `Commit` tries again. The 15 s for submitting was our
own promise, and the documents now name the exception.

**Noticing stays,** but it has no part in catching up any more. We expected to delete it. It still warns the operator of a disk that lies, and with a second bad
disk it makes transactions wait where they would guess (`old_disk_and_a_lost_one`).

## Our wrong guesses

**That one changed condition was enough.** With it, `two-disks` passed at 30,000 a second, and the first two steps of a rolling restart each caught up in 2.4 s. But both restart an acceptor
within seconds of the start or of the last restart, when few epochs are open. After 20 s at peak there are 400, and each link must carry three copies of a hundred 32 KB lists.
Each row is one run at 30,000 a second with 5% loss, on a machine that had much other work.

| | seconds until no epoch from before the restart is open |
| --- | --: |
| two closings at a time in a series, and at least 2 MiB/s for the bulk lane | 7.5 |
| eight closings at a time | 5.9 |
| four closings at a time, and at least 8 MiB/s (`018b969`) | 2.7 |

The bulk lane gives way at 1 ms of queueing, which a busy machine always has, so it ran at its floor. The price of the higher floor is that a link between
acceptors that is slower than 8 MiB/s fills its queue while lists travel. To send a hash where the peer already has the same list would save nearly all
of those bytes. That is the next step if the floor ever does harm.

**That the second began at the restart.** Epochs are timed by uptime, which is saved every 5 s, and a series is logged in between. After a blackout its marks could
lie 4 s in the future, and closing waited for them. A test that restarts at each second between two checkpoints found it (`e3ac9d3`).

## Replacing a machine meanwhile

A replacement is a bad disk too, so `replace` waits while the running members can close or copy anything from before a restart (`fbe60b1`). It cannot wait for
more. With one machine dead, no epoch closes until its replacement has joined, so a command that waited for every restart would never end. It is refused only
if too many of the others are known to have lost writes.

## Any number of restarts

A disk listed its last 256 boots, and counted as lost in a series that named an earlier one. We considered three repairs, and built the last (`fedb772`).

- Keep each boot that an open series names. But peers open series that a member in a crash loop never hears of.
- Keep every boot until the group has caught up. Each start logs the whole list, so a day's crash loop would write tens of gigabytes.
- Draw each boot up to 2^40 above the last, and keep the older ones as one range. It takes constant space. The price is that an old disk draws a boot that it
  has forgotten with a chance of 2^-39, where it was 2^-63.
