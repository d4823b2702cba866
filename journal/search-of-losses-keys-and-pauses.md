# A search of lost writes, keys and pauses

Somebody who had written none of it read the rules for [shown keys](a-key-is-shown-first.md), [marks](only-a-mark-covers.md), the retention of keys and [pauses](pause.md), and ran fresh seeds of every range.
Reading found the five wrong answers, and the simulator none of them. It found two of the three stops.

## Wrong answers

| what happened | the rule now | test |
| --- | --- | --- |
| `KEELWRIGHT_SHARDED=1` was passed on as an operator's word. An empty store or a backup that had it was served, and the right one stopped. | It raises the generation only for the store that has the name, which must still lack nothing. | `TestTurningShardsOnAcceptsNoLoss` |
| A pause held while the books were off. An acceptor that was cut off had relayed the question to a superseded process. | A store must answer through a majority of each group. | `TestAProcessThatHasBeenSupersededDoesNotAnswerForItsStore` |
| A key was free, and its lost part then got a vote. The acceptor had missed the takeover, and its list had gone to a second successor, who superseded nobody itself. | A process shows a part only once it has found every serving mark on that acceptor's board. | `TestAKeyGetsNoVoteThroughAnAcceptorThatMissedATakeover` |
| A lost commit was prepared again and vetoed, and its outcome waited for an acceptor. After 30 s it was forgotten like any veto, and its key was free. | A part that the store may have lost is not forgotten for being vetoed. | `TestALostPartThatIsVetoedStillKeepsItsKeyWaiting` |
| A process from before a word covered a later commit, with a mark that no store need have. | A mark covers nothing once a later generation is on the board. | `TestAProcessFromBeforeAWordCoversNoLaterCommit` |

The first two were shown on real servers. The others need an exact order of messages, and were shown on the state machines.

For the third, it was considered to have each process repeat every takeover that it knows of. An acceptor that has never heard of the old mark would have to add it, and so push a newer one off its board.
The chosen rule needs no news: whoever has had a list has left its mark there. It costs a byte or so in `Show`, and one read for each new replica.

The fifth fix was wrong at first. In seed 23053000017 a thief left a mark of a later generation, and the rightful process never covered anything again. Such a process now draws a new mark (`TestAMarkThatALaterGenerationHasPassedIsDrawnAgain`).
An old process can still cover at an acceptor that has heard of no new mark. That one has counted no new vote and listed no new key, and those that have keep the commit, so the loss is found when one of them is in reach.

## Stops

- **Lists doubled.** While a service was away, members entrusted their overdue lists to each other again in every session, and only open epochs caught the duplicates. In seed 13051003033 one list reached 843,221 entries, and its service could not start. An acceptor now inherits nothing that it lists.
- **A late repeat could never succeed.** Receipts last an hour and keys a day. In between, `Run` with a key and `ReadYourWrites` always gave an error that asks for another try. Each part of such a call now keeps an empty result.
  To presume that a store which never had a word has applied the part would cost nothing, but is false after a forced outcome or a move to another cluster. A store that keeps no results still gives the error.
- **A second word.** A word left out the current epoch of an acceptor that was away, so a commit that only it still listed stopped the store again (seeds 3052000077 and 23053000028). That epoch is now given up too.

## What held

- [A held part is a vote.](a-held-part-is-a-vote.md) The two runs cannot be told apart. In the votes that were read, of PostgreSQL's work and MariaDB's handlers, every refusal comes before the part is held.
- The rest of the pause's argument: every acceptance passes the counter, on the direct path and in closings too. A pause only refuses what is new, so it cannot affect P1, P2 or P4.
- The rolling upgrade from `28b0bb78`. But keys last a day only once every replica says so, since any of them may date a key. The guide now says that.

## Seeds that demand too much

- **3000000432,** at 777bb253. A replaced machine opened a series with a member whose disk was then wiped, while the third was away. That is two bad disks of three, and nobody in reach had the series' first writes, so P4 owes nothing.
  4000900217 is [the same state](bugs/core-20-a-second-founding-leaves-locks.md) by another route. Both pass now only because their draws have changed.
- **10051000016.** A thief bound a name in a range whose stores keep no marks, so nothing could cover its commits and one list stayed. A real process always keeps marks.

The oracle was left as it is, so such seeds will recur.

## Not explained

In seed 24051001014, at 926c8e03, a lookup by id of a refused transaction had no answer after five seconds. Its group was retiring, and a majority had restarted. The abort was presumed, and no lock waited.
It has since been traced to [core-124](bugs/core-124-a-stolen-name-stops-its-neighbours.md).
