# Gathering steps below 48 credentials, and other trials

**Problem.** Bookings in steps miss their p99 of 30 ms. [Earlier trials](steps-in-a-crowd.md) suggested gathering clients at one acceptor.
**Nothing here was kept,** since the finished changes were not measured.

`76ed4863` has the switches, and `scripts/trial p30/SOLE` repeats a row. Each figure is **one run of 3 s** on a 32-core virtual machine, with 5% loss. No booking failed, and no promise was broken.
The host kept up to 5% of the CPU from the runs of `peak`, and under 1% from those of `harborline`.

## `peak` in steps, at 30,000 a second

| change | switch | p50, ms | p99, ms | CPU, µs | packets |
| --- | --- | --: | --: | --: | --: |
| none, at `d365d9fb`, on a cold machine | | 57.0 | 179 | 838 | 15.7 |
| none, at `d365d9fb` | | 42.6 | 85 | 831 | 17.3 |
| none, with the trace | | 51.5 | 106 | 843 | 16.3 |
| one coordinator, and two relays | `SOLE` | 45.5 | 90 | 822 | 14.9 |
| one coordinator, and one other relay | `SOLE,ONE=3` | 42.9 | 89 | 800 | 12.1 |
| one acceptor for everything | `SOLE,ONE=2` | 43.9 | 112 | 778 | 10.1 |
| a service syncs at most every 2 ms | `GAP=2000` | 45.5 | 100 | 865 | 16.9 |
| at most every 4 ms | `GAP=4000` | 53.5 | 109 | 856 | 15.5 |
| a client polls by itself, and leaves none of that to callers that submit | `QUICK` | 60.0 | 124 | 817 | 14.6 |
| one acceptor, 2 ms, and such polling | | 41.7 | 82 | 794 | 10.1 |

The controls differ by more than any gain in the wait. Only the savings in CPU and packets are clear.
A step took 6.3 ms. Its largest stages were 1.4 ms in the service, 1.0 on the way there, and 0.8 from the acceptor to the client.

## `harborline` in steps, at 10,000 a second

| change | switch | p50, ms | p99, ms | CPU, µs | a step, ms |
| --- | --- | --: | --: | --: | --: |
| none, at `d365d9fb`, as the first run with 400 processes | | 25.7 | 56 | 2,546 | |
| none, with the trace | | 21.9 | 40 | 2,543 | 2.42 |
| no step is held | `NOHOLD` | 20.3 | 35 | 2,551 | 2.29 |
| acceptors poll as often while they coalesce | `NOSTRETCH` | 20.2 | 39 | 2,578 | 2.21 |
| a client polls by itself | `QUICK` | 24.5 | 45 | 2,604 | 2.67 |
| all three | | 22.9 | 44 | 2,633 | 2.49 |

## Wrong guesses

- We expected fewer syncs to keep steps from waiting behind one. With half as many, a step's time in the service fell by a tenth.
- We expected a client that polls more often to be quicker. Replies reached it 160 µs sooner, but it used a fifth more CPU, and every other stage was slower.

## Built, and taken back

Both passed the tests of their packages. Each needs alternating runs, and a check that higher rates do not pay.

- `1ee00408` has the clients on a machine that is short of CPU use one relay, and one other coordinator, for tries in steps. They would be slower to leave a member that lags.
- `732c8d1e` holds no step until the coalescing interval passes 4 ms.

## The best lead is not about steps

With one coordinator, plain `peak` took 510 µs a booking against 683, and 8.0 packets against 12.8. Its p99 was 14.3 ms against 16.7.
One coordinator may limit the top rate, so that needs a signal by which clients spread out again.
