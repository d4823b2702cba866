# A saturated process with many services

**Problem.** A run on 34 machines broke P4 with no faults. Four groups were offered up to twice their capacity, and each of 32 service processes had 12 or 13 services.
One process fell about 2.5 s behind, and 183 transactions took up to 6.9 s to settle. In a repeat no process did that.

**Cause.** A coordinator had a limit for each service, but the services of a process share one queue. A limit rests at 512, and late votes cut it no lower than 128.
With that few in flight it takes a late vote for a slow handler, accepts that time as normal, and rises again. Twelve services at twelve coordinators thus had 18,432 parts
that no limit saw as a queue, and 73,728 at rest. In the lab, the worker pool of such a process held up to 50,869 jobs. A part passes through that queue to be prepared, synced and finished.
Once the first two passes take longer than the vote deadline, all that work is for transactions that abort.

**The rule.** The services that one credential names also share one limit at each coordinator ([`hosts.go`](../internal/protocol/acceptor/hosts.go)). It rests at 1,024. When it is full it is shared equally
among the services, and each share among the clients. Any prompt vote raises it and no time-out cuts it, so one stuck service does not shut out its neighbours. Nothing changes for a credential with one service.

## Results

Each figure is from one run. The lab ran on six cores of a busy machine, so its figures are noisy. Its first case had four groups, 24 clients, 5% loss, and 24 services in two processes, and was offered
8,000 a second for 12 s. One of the processes shared a core with seven busy loops for 10 s. The second had two groups and one process with 12 services, and was offered 22,000 a second for 8 s.

| case | measure | before | after |
| --- | --- | --: | --: |
| lab, a process at an eighth of a core | violations | 1,978 | 0 |
| | longest time to settle, s | 11.5 | 4.2 |
| | commits | 12,435 | 32,649 |
| | time-outs | 7,898 | 440 |
| lab, a saturated process | longest queue, jobs | 50,869 | 25,999 |
| | commits (the other load on the machine differed) | 104,509 | 90,266 |
| simulator, 3 services, four times the capacity for 10 s | commits | 628 | 2,638 |
| the same with 24 services | longest wait, s | 6.5, where the oracle stopped it | 3.8 |

`TestASaturatedProcessWithManyServicesStillSettlesInTime` (`verify/sim`) is the last case. After the first 8 s it commits at the process's whole capacity, with a backlog of at most 1.25 s.

## Guesses that were not borne out

- *That inquiries and vetoes cost more than the work.* Neither was among the 70 largest entries in profiles of a process at a half and a quarter of a core. Those runs were late, but had no time-outs.
- *That the worker pool stays in the state where each job gets a worker.* Mostly about a tenth of the jobs got one, and the goroutines stayed under 150. So the rise in that machine's CPU use, from 38% to 67%, is not explained.

## What is left

- Coordinators do not share their limits. Each lets in a first burst of 1,024 parts and a steady 128, so a slow enough process under enough groups is still late. Only the process itself could bound the sum, by refusing prepares when its queue is old.
- Outcomes and syncs wait in the same queue as prepares. To put them first would shorten the time for which locks are held. It was not tried.
- **The price:** if all the services of a process are slow but healthy, they now start from one limit, so they take longer to reach a high rate. A transaction counts once for each of its parts there, so a first burst of very wide ones is smaller.
- The run on 34 machines was not repeated with this rule. Its fall from 215,000 to 160,000 commits a second also came in the repeat, so it probably has another cause.
