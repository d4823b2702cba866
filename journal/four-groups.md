# Do four groups carry four times what one does?

## The question

One machine of 32 cores is full at about 90,000 bookings a second, with one group, its services and its clients. More groups there only share the same cores, so it cannot say whether four groups carry 3.4 times what one does, which is the target.
Nor can it say why eight groups [once held 480,000 a second, and later half of that](benchmarks-separate-machines.md). Our guess is that the slowest service's machine sets the limit, since every process takes part in a fixed share of all bookings.

The smallest cluster in which the acceptors are the limit gives each of twelve a machine of four cores. Services then need 16 machines of eight, and clients 6.

## The runs

The build was `d365d9fb` with the fix of core-280. There were 32 service processes and 24 clients, services were drawn evenly, the loss was 5% and the MTU 1500. The rate rose every 4 s. The machines were virtual, with differing processors, and an idle TCP connect took 2 to 3 ms.
One booking in a hundred is declined by design. Each cell gives the bookings committed in a second, and the worst second's p99 in ms.

| offered to each group | one group | four groups | four, with profiling |
| --: | --- | --- | --- |
| 30,000 | 29,500; 251 | 118,900; 211 | 118,900; 316 |
| 45,000 | 44,400; 172 | 178,300; 332 | 178,300; 311 |
| 60,000 | 59,300; 474 | 220,900; ∞ | 213,300; ∞ |
| 75,000 | 68,700; ∞ | 206,100; ∞ | 208,000; ∞ |
| 90,000 | 63,100; ∞ | 167,300; ∞ | 157,000; ∞ |
| 105,000 | 65,500; ∞ | 164,900; ∞ | 162,400; ∞ |

One group ran only once, and the host took a quarter of one acceptor's time in that run, which flatters the ratio. Five more runs were lost because we gave the machines differing or stale starting times.

## The answer

**The target is missed.** At their best, four groups committed 3.1 to 3.2 times what one did. With no failure they carried three times as much, though the steps are too coarse to say more. No rate had a p99 within 100 ms. An acceptor used at most 768 MB.

**Four groups lose a quarter of their rate in overload, where one keeps it.** The clients' machines were then about 70% busy, as were the acceptors', and the services' 35%. We did not find which was the limit.

**The first run with four broke P4.** From about 300,000 a second, one service process fell over two seconds behind, and its machine's CPU nearly doubled. 183 transactions took up to 6.9 s to settle, and the 100 that the report lists were all at that process.
No outcome changed. The run with profiling did not show it. One process with an eighth of a core does the same, and [that is fixed](saturated-hosts.md), but these machines were not run again.

That fits our guess about eight groups, since one slow process is in a seventh of all bookings, but does not prove it. The second run lost as much of its rate with no such process. Eight groups were not run again.
