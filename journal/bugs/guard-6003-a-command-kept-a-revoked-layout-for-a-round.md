# guard-6003. A command kept a revoked acceptor's layout for one more round

**Fixed.** `TestACommandForgetsARevokedAcceptorsLayoutOnceItKnowsOfTheRevocation` failed once, on a busy machine.

**Cause,** by reading. A command dropped revoked layouts only as it learned another. An acceptor that is starting tells of a revocation before it can tell of the groups.

**Fix.** Each round drops them as it ends.

**Test.** `TestALayoutIsForgottenInTheRoundThatLearnsOfItsRevocation` (`internal/admin`).
