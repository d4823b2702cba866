# Splitting the core by what it protects

**Problem.** The core was one package of 8,400 lines, and `Acceptor` had 248 methods. The choice of a value in phase 1 sat in
the same file as the timers that keep rivals apart, and the check of an id in the same function as the overload limits. So
nobody could say of a change whether it might give a wrong answer or only cost time, and the limits were about to be rewritten.

**Constraint.** Nothing was to behave differently. The simulator's fingerprint is a checksum of every packet and the time at which it was
sent, so it shows almost any change in the paths that its seeds reach. It was the same for seeds 1 to 150 before `5e9ad08` and after `28d410e`.

## What we did

1. By hand, inside the one package (`5e9ad08`), each set of rules got a type of its own: `Instances`, `Proposer`, `Disk`, `Tally` and `Expiry`.
   Whatever reached into their fields now calls a method, and the methods assert their invariants.
2. A throwaway program, built on `go/types`, then renamed, moved declarations to their packages, and gave the acceptor's fields and
   methods to fifteen parts (`28d410e`). It exported only the names that another package uses, so the rules' state came out private. Other
   changes to the core were landing every few minutes, and a program could simply be run again on the newest.
3. Each file of a role says in its first line what it protects, and two tests keep the map true (`80d1533`).

## Choices

These were argued and not built twice, since none changes what the code does.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| Where do messages and ids live? | In `protocol`, which the other packages import. | In a package below it. The wire format, the stores, the SDK and the lab name them in about a thousand places, and would all have changed for no gain. |
| Is each part of the acceptor a package? | No. They are types in one package, and each lists the parts that it uses. | Packages cannot import each other in a circle, and the parts do call each other: closing an epoch ends its coordinations, and a coordination can start a closing. Callbacks would have hidden that circle without removing it. |
| How does a reader know what a file protects? | By its package, or in a role by its first line. | Only by a table in `doc.go`. A new file would be missing from it, and nobody would notice. |
| What is asserted? | Only what follows from our own code, such as that nothing is accepted below a promise. | That an outcome never changes, or that a list of services never does. Those also depend on what a participant says, so one stolen credential might stop an acceptor. |

## Results

| | before | after |
| --- | --- | --- |
| methods of `Acceptor` | 248 | 28 |
| methods of its largest part, the coordinator | | 41 |
| lines of the core, without tests | 8,425 | 9,494 |
| lines in the four packages of rules | 75 | 1,394 |
| lines in the roles' files that say Safety | | 4,978 |
| lines in those that say Progress | | 1,479 |
| planted bugs caught | | 84 of 84 |

The core grew by an eighth, in imports, accessors, the parts' declarations and the packages' comments. Thirty seeds of the simulator took a
median of 6.8 s of CPU both before and after, in nine runs of each on a busy machine, which ranged from 4.0 to 7.8 s. That would show only a large cost.

## What is left

- We had hoped that most of what can give a wrong answer would fit in the pure packages. It does not. When a record is written, when a reply may leave,
  and in which epochs an acceptor may act are rules too, and they are about the order of effects. So over half of the core says Safety. That includes every file
  in which even one function can give a wrong answer.
- The compiler keeps the roles and the rules apart. It does not keep the acceptor's parts from reading each other's fields, and they do.
- "Progress" describes a file's own decisions. Such a file shares a package with the others, so it could still call something that it should not.
  The client's refusal and the participant's release of a lock are asserted for that reason.
- Words that users see in commands, metrics or the `Store` contract were not renamed: heir, floor, fence, mint and shelve.
