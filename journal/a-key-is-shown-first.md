# A part that claims a key is shown to a majority before it votes

## The problem

[core-270](bugs/core-270-a-lost-part-commits-late.md): one acceptor has a service's vote, and is cut off. The store fails over and loses the part. Nobody in reach knows of it, so its key is free and commits again. The acceptor returns, and the first transaction commits too.

## The options

| option | cost | result |
| --- | --- | --- |
| An admission is a ballot that aborts what nobody lists | A new log format, a change to every recovery and closing, and a say for each service in the minting of ids | Modelled at e60b8b4a, and not built. |
| Keys wait for every acceptor's list | After a plain crash, no key while an acceptor is away | Rejected. |
| The coordinator has a majority list the vote before it proposes | A round trip and a sync | Not enough. It can pause between the vote and the listing. |
| The service shows the part before it prepares | No wait | A mark can then cover the entry before the part exists. |
| **The service shows the part once it is durable, and then votes** | A round trip and a sync, for the one part that claims the key | Chosen. |

## The rule

Keys already waited for a majority's lists, and for the outcome of each listed part that the store lacks. What was missing is that a vote could be in fewer lists than that. So the vote now waits until it is in a majority's.
An acceptor lists nothing for a process that has been superseded, and a successor takes the lists only after it has superseded the others, so one of any two majorities sees the part first.
That overlooked an acceptor that has missed the takeover, so a process must also [have found every serving mark](search-of-losses-keys-and-pauses.md) on that acceptor's board.

To report a part as held is a vote too. A process that finds a part in its store cannot tell whether it claims a key, so it shows that as well. One that it has prepared itself, with no key, is never shown. A booking without a key therefore pays nothing unless its service restarts.
An acceptor of `28b0bb78` keeps no list and counts as having answered, so the rule holds once the group is upgraded.

## What is left, and why it is no wrong answer

Since [open-13](bugs/open-13-a-lost-part-that-one-acceptor-knows.md), a store that can fail over shows every part. In the others, a lost part *without* a key can still be known only to an acceptor out of reach, and its transaction can commit later. Every service did vote prepared, and everybody learns that one outcome. The store lacks its part, as it would if the commit had been saved a moment before the failover,
and the service stops and names it in the same way. It has served other work meanwhile, which no design avoids without this wait for every vote. The first design would have turned some of those losses into aborts, but could not have prevented the rest.

## What went wrong on the way

The simulator found each, with half of the transactions taken to claim a key.

- **A thief could have the store accused** (seed 3000000064). It showed a committed transaction in which its service had no part, and the rightful process then stopped for lack of it. `Show` now carries the roster, and an epoch that does not exist is not listed.
- **Starts took two seconds longer** (3000000234, which broke P4). A newcomer waits that long for the outcome of a listed part that it lacks, and now every aborted part with a key is one. Only keys wait for a part that has merely been shown.
- **Copies of the list lost that distinction** (13000000185), and each failover waited again for the same part. Copies now keep it, and a process waits once.

## The checks

`TestNoLostPartCommitsOnceItsKeyHasBeenFree` replaces the two marked tests. Those planted a commit at one acceptor for which no process had voted, which can no longer happen to a key. It now gets a real vote, in both ways, and then brings the commit back by both of their routes.
`TestNoKeyIsFreeWhileItsLostPartCanCommit` is the model, for three to six acceptors. It also showed that half of an even group would do. Five bugs are planted.
