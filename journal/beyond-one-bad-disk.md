# Waiting, not guessing, with more than one bad disk

The guarantees cover one bad disk. With two that are known to be bad, transactions should wait rather than guess. A reading of the recovery code
found two places where they did not. Each was shown with a transcript before it was changed.

## An old disk that had been noticed

A and B saved a commit. A came back empty and B came back old, and C told B that it had seen its log reach further. `status` showed both disks as bad.
But no quorum rule read that warning, so the three closed the epoch, found no record, and aborted the commit (`old_disk_and_a_lost_one.txt`).

| option | result |
| --- | --- |
| Count a member as lost while it shows the warning. | Argued only. A restart ends the warning. It can also be false, when it comes from a peer whose own memory is old, and then one bad disk would stop closing for good. |
| Drop the whole lineage on the warning. | Argued only. It outlasts a restart, but a false warning does the same harm. |
| **Drop the boot whose writes are certainly missing, and those before it.** | Chosen. It is never false, it is durable, and the rule for lost disks then applies unchanged, to just the series that are affected. |

A copy from before the member's last restart is still only warned of. It counts as lost in every series that names a later boot, but not in one that names the boot that was copied.

## An operator's force

With two disks of three lost, a ballot takes a participant that holds nothing for proof of an abort. After `force --abort` that is only the operator's word, and a client that had been told
*committed* was told *aborted* when it submitted again (`forced_outcome_is_never_told.txt`).

| option | result |
| --- | --- |
| Allow `force` only when no disk is left. | Argued only. A service that is gone for good would leave the others' locks for ever. |
| Tell clients nothing in a series that has lost a majority of its disks. | Argued only. It withholds true answers, and a member that restarts does not know of the losses until it has heard from everybody. |
| **Have a majority promise a ballot that no transaction outbids, and only then tell the participants.** | Chosen. It is an ordinary promise, so it needs no new message or record. |

## What is left

A new disk is trusted in a series that nobody within reach knows, once F+1 members have sent it their catalogs. That assumes that a member which took part in a decision knows the
series. It may not, for the moment between connecting and receiving a catalog. If the other two disks are both lost before it learns, and it is then away itself, they could contradict that
decision. This is argued, and has no test. Distrusting every catalog that lists such a series would close the gap. But any credential can invent one
while an acceptor is away, and could then make later transactions wait with only one bad disk.

**Commits.** The two choices are in `1407cd1` and `c6de120`. The other options were only argued.
