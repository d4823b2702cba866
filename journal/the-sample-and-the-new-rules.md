# The audit's sample met the new rules for restarts, names and failing stores

The first run of all 23 scenarios, on an overloaded machine, had two failures. Neither was due to the load.

| scenario | cause | what changed |
| --- | --- | --- |
| `restored-store`, 818 unfair refusals | [A restored store waits for a wide quorum](a-name-takes-a-wide-quorum.md), and the checker did not know. | The checker excuses refusals that blame that service, from the operator's word until it has had five good seconds with a wide quorum. `commits-again` leaves out the failed tries that need it meanwhile. |
| `chaos-and-bad-disks-6`, a lookup with no answer | [check-7101](bugs/check-7101-five-answers-presumed-by-luck.md) | The acceptors. To excuse it would have hidden that an epoch's aborts were presumed with every member up. |

With several groups, the checker's excuse lasts until each active one has been whole, though the rule needs only the oldest. No scenario restores a store beside two active groups.

| `chaos-and-bad-disks-6` | runs | failed | with a lock of 7 to 8 s ([open-24](bugs/open-24-a-noticed-old-disk-loses-its-vote.md)) |
| --- | --: | --: | --: |
| `3970b333` | 5 | 0 | 4 |
| before the fix | 6 | 2 | 3 |
| after it | 10 | 0 | 5 |

After the fix `agent-bad-disk-and-blackout` passed four times and `restored-store` twice. These passed once each: `doubled-store`, `every-disk-old`, `replaced`, `steps-groups`, `shards-kills`, `stuck`, `sql-failover`, `sql-hung`, `mysql-replicas` and `reserve-unplugged`.
So did 350 fresh seeds of the simulator with even groups, 150 of them with a lost zone. The other ten scenarios were not run again, and no other seed of the audit was tried.
