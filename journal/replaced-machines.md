# Keeping a replaced machine out

## The problem

Only the lower of two members dialled, and only the log held the news of a replacement. A review found two failures that follow.

The last member of a group dials nobody. Once replaced, nobody dialled it either, so if it was switched on again it ran for ever. When a lower member then lost its log,
that member went back to the addresses in its profile and found the old machine. The two were a majority with two bad disks, and committed a transaction that had been aborted.
And if the old machine stayed off, the member never found the new one, so a majority ran and decided nothing.

The simulator hid both. It switched the old machine off before the next disk could fail, repeated the layout to the acceptors for ever, and excused a pair of members if the lower lacked the other's address.
All three are gone.

## Who dials

| option | result |
| --- | --- |
| Keep the layout in a file beside the log | Argued only. It does not help a member that loses its whole directory, or an old machine that nobody dials. |
| The newer machine dials | The reviewer's trial fix. The member finds the replacement, but the old machine still dials nobody. |
| The higher member dials after a second without a session | Argued only. It needs a timer, and after a partition both would still dial at once. |
| **Both dial, and both keep the session that the lower dialled** | Chosen. The newer of any two machines has the other's address in its profile, so any two find each other. |

The cost is at most one spare handshake when two members meet.

## Revoking the key

Dialling does not help while the old machine can reach only the member that has forgotten. So `replace` also revokes the old key. The trust list has a file of its own, which
outlasts a damaged log, and every client and service that has it passes it on. The new machine's profile carries the list to all its peers, so `replace` needs no further step.

A refused handshake cannot tell the old machine anything, since a reset is not authenticated, and it would run on, refused, for ever. Sending it the trust list would not do either: a machine
whose key is revoked may be the right one, waiting for a new key. So a member that knows a machine to be replaced lets its handshake finish, sends it the layout, and reads nothing. The machine
saves the layout and exits.

## What is left

Suppose that the old machine has never reached anybody who knows, and that another member loses its whole directory, restarts with a profile from before the replacement, and hears from nobody who
knows either. Everything on their disks is then the same as if there had been no replacement and the third member were merely away, and P4 demands a decision in that case. So the old
machine counts as a bad disk there, and the guarantees say so.

**Commits.** The choice is in `288fa0d`. The trial fix was not committed, and the rest were only argued.
