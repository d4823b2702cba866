# Splitting the coordinator

**Problem.** The type `coordinator` had 52 methods in 12 files, and pointed at ten other components. A reader who wanted the commit path had to pick
its methods out from those of recovery, of inquiries and of an operator's orders, and nothing said which of them used what.

## Options

- **By the transaction's state,** with one type for ballot 0 and another for higher ballots. Both run the same phase 2, so it would have been written twice, or shared through a third type. Not built.
- **Into packages.** The parts share one record of a transaction, the `coordination`, and call each other in both directions: a late vote begins a ballot, and a report can count as a vote.
  Packages would have needed most of that record exported, and an interface for each call back. Not built.
- **By job, within the package** (`179d1e58`, kept).

| type | its job | methods |
| --- | --- | --: |
| `underWay` | the table of coordinations, and their timers | 3 |
| `collector` | from a submission to its last vote | 8 |
| `leader` | both phases of a ballot | 14 |
| `inquirer` | the participants' share in a ballot | 3 |
| `announcer` | telling saved outcomes | 6 |
| `responder` | questions about a transaction | 4 |
| `forcer` | an operator's orders | 7 |

The other seven methods used none of the coordinator's state, and moved to `peers`, `session` and `env`.

No body changed but for the names that it calls, and 120 seeds of the simulator gave the same counters before and after. The parts still form cycles, and the collector uses nine
others. But each now declares what it uses, and a commit reads in order through `collect.go`, `lead.go`, `accept.go` and `announce.go`.
