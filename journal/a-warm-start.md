# A warm start

**Problem.** A service spends most of its own time waiting for memory. In a profile by source line, the samples sat on the first load from each object, at 0.3 to 0.5 µs for every wake-up, whatever the line did.
A test of a channel cost 2 µs a booking, and an empty function that followed one pointer cost 1. Functions' first instructions had few samples, so it is data that is cold, and not code.

## What a miss costs

Forty small C programs shared four cores of a virtual machine. Each slept for 4 to 12 ms, and then read 64 lines. These are medians in two of them, in ns a line.

| the lines | each found through the last | all asked for at once |
| --- | --: | --: |
| in 64 scattered pages | 453, 541 | 69, 78 |
| in 64 adjacent pages | 298, 405 | |
| in huge pages | 324, 326 | |
| in four pages | 132, 132 | 24, 24 |

So two thirds of a miss is the translation of its address, and huge pages in the guest remove little of that. **Side by side, the same misses cost a seventh.**

## The design

Each package on the path lists the lines that nearly every turn uses, in a file `hot.go`. The loop keeps the list, and prefetches it before a turn.
It holds numbers and not pointers, and a prefetch cannot fault. So a stale entry only wastes its 25 to 70 ns, and the list keeps nothing in memory.

[An earlier trial](a-cold-service.md#what-lost) read everything that reflection could reach, and saved 2.4%. Most of its lines were never used, and it waited for them all.

## What each choice gained

The builds ran at the same time on the same four cores, with 12 or 18 services each, at about 60 bookings a second for each service. The hold was fixed at 4 ms, and `GOMAXPROCS` was 32. The cores' neighbours were busy, so only figures from one run compare.

| | services' CPU, against no list |
| --- | --: |
| the first list, fetched when a packet wakes the process | −4.9%, −4.5%, −3.6% |
| with the socket, the sessions and the held parts, and listed again every 16 wake-ups | −10.7% |
| the same, listed again after every batch | −6.0%, −6.4% |
| **listed every 16 wake-ups, and fetched again after the sync** | **−13.5%** |
| listed after every batch, and fetched again after the sync | −8.6%, −9.7% |

The acceptors' CPU, which the change does not touch, differed by up to 4% between the builds of a run. So take the gain as about a tenth. The prefetches themselves take 11 to 14 µs a booking.

## What lost

| option | result |
| --- | --- |
| prefetching one line of each of the 130 busiest pages of code | −1.3%, −1.7%, and the list would have to come from a profile |
| prefetching the 700 busiest lines of code | −0.4%, −0.4% |
| putting all of a service's state in one allocation | Not built. By the first table it saves less for each object, it cannot include a store's, and it would reshape every constructor. |

## Wrong guesses

- We expected the caches to survive the 250 µs of a sync. The thread often wakes on another core, or after another process, so the second fetch pays.
- We expected an exact list to beat a stale one. To make it costs more than its errors do.

## What is left

Which row and which slot of the fence a part needs is known only when it comes, so those stay cold: about 15 µs a booking. Go's scheduler and the kernel are just as cold, and out of reach.
