# The results before the link had shards

This was the manual's page of results at `8a061a7a`, with the targets of that time. [The current ones](../docs/results.md) supersede it.

One 32-core machine carries 400 service processes and 30,000 bookings a second, with 5% of packets lost on every link. On a quiet host no booking fails, and the p99 is 46 to 49 ms.
**The goal is 10, and there is no CPU to spare.** On a host that took a fifth of the CPU, 28 to 50% of bookings failed. [Most targets are missed](#targets).

![The client's wait at 5% packet loss](plots/results-8a061a7a.svg)

A booking has 2 to 8 services, and its keys are skewed. The *wait* is the client's, from when the booking was due until it was answered.
Every run's whole history was checked, and none broke a promise. † marks a run in which the virtual machine's host took 3% or more of its CPU. ∞ means that over 1% of bookings failed.

## On one machine

Each row is the run with the worst p99 among the commit's runs without †. The runs with † are in [the targets](#targets). Those of `c934154e` took 15 s each, after one run to warm the machine.

| service processes | store | bookings a second | p50, ms | p99, ms | lock p99, ms | CPU a booking, µs | failed, % | runs | commit |
| --: | --- | --: | --: | --: | --: | --: | --: | --: | --- |
| 400 | embedded, modelled disks | 30,000 | 21 | 49 | | 746 | 0 | 3 | `c934154e` |
| 400 | embedded, modelled disks | 15,000 | 10 | 22 | 22 | 1,305 | 0 | 2 | `30f7b83` |
| 400 | embedded, modelled disks | 10,000 | 8.1 | 15 | 16 | 1,651 | 0 | 2 | `30f7b83` |
| 16 | embedded, one real disk | 30,000 | 7.9 | 17 | | 600 | 0 | 3 | `c934154e` |
| 16 | reservations in PostgreSQL | 30,000 | 32 | 77 | 79 | 830 | 0 | 2 | `ca985ad` |

[Modelled disks](../verify/lab/README.md#modelled-disks) give each process a disk of its own. With 16 processes, the worst p99 of three runs was 9.2 ms for plain two-phase commit, which blocks when its coordinator dies,
against our 14.6 (`0513789`). Two-phase commit that logs to etcd failed 3% of bookings at that rate, in one run (`ca985ad`).

## On separate machines

The 400 processes ran on 20 shared virtual machines with real disks, the acceptors on three and the clients on four. At 30,000 bookings a second, three runs of `2cbafd0` had [a p99 of 56, 54 and 92 ms](gathering.md#what-we-tried).
When all three acceptors lost power under that load, at `0648242`, no outcome was lost, and what was pending settled within 2.1 s of their return.

On 80 machines, at `30f7b83`, one group carried 80,000 a second with none failed, but with a p99 of 524 ms, and its first run there managed far less.
Eight groups [committed 260,000 to 380,000](benchmarks-separate-machines.md#one-group-and-eight-at-30f7b83) when offered more, and failed some bookings at every rate.

## Targets

Each is judged by its worst run, with or without †. Most had three runs, of 4 to 40 s, and ‡ marks a single one. The scenarios are [the lab's](../verify/lab/README.md): `harborline` has 400 service processes, and `peak` has 16.

| scenario | measure | target | worst run | | worst without † | commit |
| --- | --- | --: | --: | --- | --: | --- |
| `harborline` | failed, % | ≤ 0.01 | 0.46 | **missed** | | `f5a504f` |
| | p99, ms | ≤ 25 | 633 | **missed** | | `f5a504f` |
| | failed, % | ≤ 0.01 | 28 † | **missed** | 0.04 | `30f7b83` |
| | p99, ms | ≤ 25 | ∞ † | **missed** | 150 | `30f7b83` |
| at 15,000 a second | p99, ms | ≤ 10 | ∞ † | **missed** | 22 | `30f7b83` |
| | lock p99, ms | ≤ 10 | 196 † | **missed** | 22 | `30f7b83` |
| the same, with `machine-dies`'s faults in 26 s | longest gap in commits, ms | ≤ 50 | 62 | **missed** | | `0513789` |
| | failed, % | ≤ 0.01 | 0.017 | **missed** | | `0513789` |
| | worst second's p99, ms | ≤ 30 | 143 | **missed** | | `0513789` |
| at 10,000 a second | CPU a booking, µs | ≤ 1,600 | 1,668 | **missed** | | `30f7b83` |
| | context switches a booking | ≤ 25 | 21.2 | met | | `30f7b83` |
| `peak` | p50, as a share of `136a0c2`'s | ≤ 0.75 | 1.01 | **missed** | | `f5a504f` |
| | p99, likewise | ≤ 0.75 | 0.73 | met | | `f5a504f` |
| | CPU, likewise | ≤ 0.75 | 0.96 | **missed** | | `f5a504f` |
| with 5 ms each way | p50, in round trips | ≤ 2.4 | 2.9 | **missed** | | `0513789` |
| | p99, in round trips | ≤ 3.0 | 4.1 | **missed** | | `0513789` |
| | lock p99, in round trips | ≤ 1.8 | 2.5 | **missed** | | `0513789` |
| in three zones | p50, in round trips | ≤ 1.6 | 2.2 | **missed** | | `0513789` |
| | p99, in round trips | ≤ 2.2 | 3.4 | **missed** | | `0513789` |
| with `vote_no = 0.5` | p99, as a share of `peak`'s | ≤ 1.1 | 0.95 | met | | `0513789` |
| with exclusive locks | bookings that do not fail, % | ≥ 95 | 86 | **missed** | | `0513789` |
| `peak-steps` | p99, as a multiple of `peak`'s | ≤ 4 | 10 † | **missed** | | `30f7b83` |
| `overload` | worst second's commits, % of the best | ≥ 90 | 78 | **missed** | | `0513789` |
| | p99 from a second after it ends, ms | normal | 13 | met | | `0513789` |
| `pauses`, `hiccups` and `machine-dies` ‡ | failed, % | ≤ 0.01 | 0.004 | met | | `f5a504f` |
| `slow-participant` ‡ | most in doubt | ≤ 1,500 | 466 | met | | `f5a504f` |
| | bystanders' p99, as a share of `peak`'s | ≤ 1.5 | 0.89 | met | | `f5a504f` |
| `databases` | failed, % | ≤ 0.01 | 0 | met | | `ca985ad` |
| | p99, ms | ≤ 25 | 129 † | **missed** | 77 | `ca985ad` |
| | CPU a booking, µs | ≤ 700 | 834 | **missed** | | `ca985ad` |
| prepared transactions in PostgreSQL | rate, as a multiple of `42e4503`'s | ≥ 1.3 | at most about 1 | **missed** | | `ca985ad` |
| `hot-rows`, outside its burst | failed, % | ≤ 0.1 | 0 | met | | `ca985ad` |
| | worst second's p99, ms | ≤ 50 | 70 † | **missed** | 25 | `ca985ad` |
| `hot-rows`, in its burst | commits in the worst second | ≥ 1,800 | 1,204 † | **missed** | 1,553 | `ca985ad` |
| the same, with queued statements | commits in the worst second | ≥ 1,800 | 1,423 | **missed** | | `ca985ad` |

These were measured apart from the rest, and not repeated. Each links to its conditions. [The guide to stores](../docs/guides/stores.md#choosing) has more figures for PostgreSQL and MariaDB.

| what | measure | target | worst run | | commit |
| --- | --- | --: | --: | --- | --- |
| [`harborline` at 15,000 a second, with loss in slots of 200 µs](benchmarks-one-machine.md#targets) ‡ | p99, ms | ≤ 13 | 63 | **missed** | a draft of `f2fed31` |
| `harborline` on one real disk ‡ | failed, % | ≤ 0.1 | 8.1 | **missed** | the same |
| | p99, ms | ≤ 100 | ∞ | **missed** | the same |
| an idle service process ‡ | share of a core, % | < 0.2 | 0.19 | met | the same |
| `rolling-restart` | failed, % | ≤ 0.01 | 0 | met | `4ce47d0` |
| [`harborline` on separate machines](benchmarks-separate-machines.md#400-processes-and-one-group) | p99, in round trips | ≤ 8 | over 20 | **missed** | `0648242` |
| | p99, as a share of `136a0c2`'s | ≤ 0.25 | none, as `136a0c2` failed | **not shown** | `0648242` |
| [eight groups](benchmarks-separate-machines.md#one-group-and-eight-at-30f7b83) | bookings a second held | ≥ 600,000 | under 240,000 | **missed** | `30f7b83` |
| [one group's top rate](several-cores.md#results), on a quiet machine ‡ | as a multiple of `42e4503`'s | ≥ 2 | 1.25 | **missed** | about `7855ba1` |
| [reservations](reservation-log.md#results), with one hot row each at 10,000 a second ‡ | p99, ms | ≤ 25 | 14 | met | about `81eaf82` |
| reservations, while machines or databases fail ‡ | bystanders' worst p99, ms | ≤ 100 | ∞ | **missed** | the same |
| [an acceptor away for six minutes](refusing-cheaply.md#six-minutes-away) ‡ | failed, % | ≤ 0.01 | 0 | met | `80cde5f` |
| | more disk while catching up, % | ≤ 25 | 25.2 | **missed** | `80cde5f` |
| [the agent](agent-libraries.md#speed), with whole transactions | rate, as a share of the Go SDK's | ≥ 0.5 | 0.50 | met | a variant of `32709ba` |
| | added median wait, ms | < 1 | 1.13 | **missed** | `32709ba` |
| the same, with three steps | added median wait, ms | < 1 | 3.19 | **missed** | `32709ba` |

## To repeat them

    go run ./cmd/keelwright-lab run scenarios/harborline.toml --out out/harborline

Add `--set load.rate=15000` for another rate. The machines were 32-core AMD EPYC virtual machines that ran nothing else, and they differed from one batch of runs to the next.
The lab sets no `GOGC`, `GOMAXPROCS` or pinning. The journal has every run, [on one machine](benchmarks-one-machine.md) and
[on separate ones](benchmarks-separate-machines.md), and older comparisons with [two-phase commit](comparisons.md) and [DTM](dtm.md).
