# Surviving F bad disks, and what happens beyond

## The problem

A wide quorum was any F+2 acceptors, so that two of them always shared two members, one more than the one bad disk that was allowed. For three acceptors that is F bad
disks. For five it is not: a group that survived two dead machines survived only one bad disk. A review showed it with a transcript
(`two_bad_disks_of_five.txt`). A, B and C save a commit, A comes back old and B empty, and A, B, D and E abort it while C, which is up and has the record, is slow to answer.

## Options

| wide quorum | result |
| --- | --- |
| Any F+2, as before | Two outcomes with two bad disks of five, in the transcript and in the model (the mutation "four of five are a wide quorum"). |
| All five, but only in a series in which somebody has restarted | The reviewer tried this in the model, which rejects it. Four running acceptors can close an epoch, and two of them can lose their disks afterwards. |
| Have ballot 0 wait for F+2 | Argued only. Every healthy commit of five would wait for a fourth disk, and with two away it would need the participants. |
| **The whole group, counting up to F lost disks** | Safe and live in the model with two old, empty or twin disks of five. Chosen. |

The reason is short. A commit may rest on any F+1 acceptors, of which F may forget, so a quorum that asks no participant has to include every one of them.
The seated and bare quorums needed no change, since they never relied on a disk: they meet in a running process or in a participant. The chosen rule also removes
a number. `WideSize` is gone, and nothing changes for a group of three.

With the old rule put back, the simulator that harms two disks of five found two outcomes in 3 of 445 seeds. With the new rule it found none in 7,000.
In the lab, `two-disks-of-five` at 2,000 bookings a second gave 29 violations at fda8fb9, and none after the change.

## What it costs

A group of five now closes epochs only while all five can talk, as a group of three always has. While one is away, the archives and the services' records of
duplicates grow, a time-out needs one participant's answer, and a lookup by id needs the id's first service. Four of five used to manage those alone.
P4 is not affected, since it has always asked for a majority and the participants. The simulator and the audit demanded more than P4 from four of five, and now
demand it from five. Both now also demand P4 with two bad disks of five, and the simulator harms two at once.

## Beyond F

One power cut can take the last writes of every disk, if the disks ignore syncs. All come back looking whole, a wide quorum finds no record, and it aborted
at once. With only two of three back the same transaction was saved, because a bare quorum asks the participants. So more acceptors made it worse, and nothing was logged.

| option | result |
| --- | --- |
| Always use the bare rule after a majority has restarted | Argued only. One service that is down would keep the others' locks, with every acceptor up. |
| Believe a service that says that it has applied its part | Argued only. One stolen credential could then commit a part for which another service never voted. |
| Have the ballot ask, and wait a fixed half second | Not enough. The closing of the epoch asks nobody, and after a restart it begins within a second. A lookup by id that reaches the service that has applied learns no roster. |
| Have ballots wait two seconds after a restart, whoever is connected | Built. A service that forged promises kept its ballots going for all that time, which `TestForgedPromisesCannotStopAnEpochClosing` caught. |
| **Use the bare rule for 300 ms, and for up to two seconds while a participant has yet to connect; hold the closing for those two seconds** | Chosen. |

Waiting changes nothing that the model checks: a wide quorum is also a bare majority, and the model already lets a coordinator use either rule.

A split is logged as an error only when it is certain, that is, when a service reports that it has applied a transaction which then aborts. A service that comes back after
the epoch has closed cannot be helped, and by then the others may have pruned their records, so asking them would show nothing. That case gets a warning, which is a false alarm
if the disks were honest. We chose the false alarm over silence.

In one lab run at 2,000 bookings a second, all three disks lost their last 200 ms. No service disagreed with another. Two transactions were recovered and logged.
Two that had been applied were looked up as aborted, and an error named each of them. The same run before the change had one such lookup, and no way to report it.

**Commits.** The whole group as a wide quorum is in `58d55bc`, whose parent has F+2. The rule for beyond F is in `7759e23`. The other options were only argued, or were trials that were not committed.
