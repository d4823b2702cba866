# seeds-17008. A thief's offer kept a store's name from being saved, and the store began work

**Fixed.** It takes a stolen service credential. No outcome was wrong when the simulator stopped the run.

**How it showed.** One of [3,000 fresh seeds](../promises-at-159c790f.md#again-at-e61c6455) broke the rule that one name has one store. `go run ./cmd/keelwright-lab sim --seed 13096170210 -v` replays it at `e61c6455`, and `eeac4438` fails in the same way.

**Cause.** A thief claimed the right store's identity in a later generation, 0.2 ms before that store confirmed its own. Four acceptors of six kept the offer and dropped the confirmation (`MergeBinding`).
They still saved the store's serving mark, which is all that `unsavedIn` asks for. So the store took itself for named, although no wide quorum had its name.

**Not known.** Whether a second store could then take the name. If it could, this is a way to a wrong answer for a service whose credential has been stolen.

**Fix.** An acceptor counts towards the name only if its answer is a confirmation of that very store. An answer is confirmed only if each of the credential's names is.

**Tests.** `TestANameIsNotSavedByAnAcceptorThatHasOnlyAThiefsOffer`, and the planted bug `offer-saves-a-name`.

**Cost.** After such an offer, a new or restored store takes no work until it is started again, and so confirms the later generation.
