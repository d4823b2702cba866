# adopt-7. With the guide's grants, joined overload crashed MySQL 8.4

**Refused.** The fault is in the server, and its cause there is not known.

**How it showed.** Two replicas and 60 callers on two cores, each order one `Run` of three statements, some given up early. No fault was injected. `mysqld` 8.4.2 died of heap corruption in 7 of 8 runs of a minute, with a different stack each time.
It did not in 6 runs with `xa_detach_on_prepare` off. Without Keelwright, 20,000 kills and 30,000 prepared transactions crashed nothing.

**Why no test saw it.** The store turns that setting off for its sessions if it may, which takes `SESSION_VARIABLES_ADMIN`. The guide did not ask for that, and the tests under load ran as root.

**Fix.** The survey refuses a server that has the setting on, unless the store's user may turn it off, so `Open` gives the line with all the others. Each new connection for parts also reads its own value, in a statement that it already sent.
Connections for outcomes are let in, so a running service still finishes what is held after a restart that has lost the setting.

| remedy in the guide | why |
| --- | --- |
| `xa_detach_on_prepare = OFF` on the server | Chosen. It needs no restart and no privilege. |
| Grant `SESSION_VARIABLES_ADMIN` | Accepted too, for hosted servers. It also lets the service's user turn off its binary log. |

The lab, the audit, the examples, the conformance suite and the stores' tests under load now connect as a user with only the guides' privileges, in all three databases. `keelwright dev` has no SQL database.
The comparison in `verify/versus` still connects as the administrator, for every system alike.

**The soak.** We ran the same load on two cores that other programs also used, as the guide's user, on conda-forge's 8.4.2. The soak had the refusal, and none of the later changes to the store.

| `xa_detach_on_prepare` | build | result | commits | rollbacks | kills |
| --- | --- | --- | --: | --: | --: |
| on | `3970b333` | signal 11 after 111 s, with no stack | 3,357 | not counted | 368 |
| off | with the refusal | no crash in 3,603 s | 104,665 | 569,175 | 13,301 |

A transaction is still detached when its connection ends. In the soak 10,164 connections were made, and that crashed nothing.

**Tests.** `TestAServerThatDetachesVotesIsRefused` and `TestAServerThatDetachesVotesAfterARestartOnlyFinishesWhatIsHeld`.

**Cost.** Nothing for a part. One more query in each survey.
