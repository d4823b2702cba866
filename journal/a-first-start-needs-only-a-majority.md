# A service's first start needs only a majority

The argument stands. The choices at its end have been [reversed](a-name-takes-a-wide-quorum.md): a first start now aborts new work until a wide quorum has saved its name.

## The problem

In [guard-3103](bugs/guard-3103-an-emptied-disk-gave-a-name-away.md) and [core-3105](bugs/core-3105-a-new-group-gave-no-name.md), a second store takes a service's name, and a key commits twice.
In [core-4402](bugs/core-4402-a-first-start-beside-an-emptied-disk.md), the only store waits for it. Two promises meet there.

- **One store.** While at most F disks are bad, no second store is served under a name without an operator's word.
- **A majority is enough.** While at most F acceptors are down, transactions are decided within five seconds (P4), and are not refused for want of the others (P3).

## No design keeps both in a group of 2F+1

Divide the acceptors into A, with F members, B, with one, and C, with F. C is down at first.

| step | history 1 | history 2 |
| --- | --- | --- |
| 1 | Nothing happens. | The service starts on store S, with A and B. It commits a key, and stops. |
| 2 | A goes down, and B restarts. | A goes down, and B restarts on its disk from before step 1. |
| 3 | C returns. The service starts on an empty store T, and a new client asks it for that key. | The same. |

1. A and B are a majority, so the second promise lets history 2 happen. Whatever more a first start did, it could tell only A, B, S and the clients of that time.
2. At step 3 none of those is in reach but B, whose disk has the same bytes in both histories. So have C and T. Give them the same clocks, random numbers and delays, and they send the same messages.
3. History 1 has a majority and no bad disk, so T must commit the key. History 2 has one bad disk, so T must not.

An operator's word does not escape this. If step 1 or step 3 needs one, a majority was not enough. Nor does it help to hold back only keys, or all new work, until every member has answered: that refuses in history 1.

`TestASecondStoreLooksLikeAFirstStart` plays both histories on the real machines, and compares every message from step 2 on. With B's disk left whole, they differ.

## Which promise gives way

The argument holds for each kind of bad disk, if B has an empty one in both histories. So each kind takes one choice.

| B's disk at step 3 | history 1 is | the choice | what stays open |
| --- | --- | --- | --- |
| Seems whole | An acceptor that is down, and a restart | Serve | guard-3103 |
| Is empty, and no member in reach has ever met all the others | A new cluster whose last pod is late | Serve | core-3105 |
| Is empty, and the group has been whole | An acceptor that is down, and a lost disk | Wait | core-4402 |

The first two histories are ordinary. Their twins also need the wrong store, and a member that has met neither the others nor the service since its first start. Both stores stop when A returns.

## The options that were tried

Both were throwaway trials.

| a name is given only if | result |
| --- | --- |
| Each member that offers it has met every other since its own restart | Seeds 3000000004 and 3000000012, of 90, broke P4. |
| Every member offers it, one knows that all did, or an operator says so | Seeds 3000000004, 3000000012 and 3000000066, of 90, broke P4, and a lock stayed held. No service could start for the first time beside a bare majority, so a new cluster hung again with two pods of three. |

## Even groups

Two majorities share two members, so one old disk gives no name away.

It was thought that an emptied disk could offer a name there, if the emptied and the absent members together are no majority. That is unsafe wherever it would help. It would help only if the other members are no majority.
The emptied and the absent are then half of the group, and with the one silently old disk that an even group must survive, they are a majority that may have served S.
