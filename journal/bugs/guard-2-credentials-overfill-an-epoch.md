# guard-2. A dozen credentials could make a majority of acceptors crash at every start

**Partly open.** The crash is fixed. The wait under **Cost** remains.

**How it showed.** Twelve clients asked about 384,000 invented ids in one epoch while an acceptor was away. When it came back the other two panicked on a message of 9.9 MB, and again after each restart.

**Cause.** Each credential's share of an epoch was bounded, but not the sum. No epoch closes while an acceptor is away, and the transport panicked on a message that was too long.

**Fix.** In three layers.
- A coordinator adds nothing to an epoch of 107,520 ids, keeps the last quarter for credentials that have added little, and closes a full epoch as soon as it can.
- An acceptor ignores any request that would take an epoch past `paxos.MaxWeight`. That is needed because a member that has been away has a small epoch of its own, and would fill the others' a second time.
- The transport logs a message that is too long, and drops it.

**Tests.** `TestCredentialsWithinTheirSharesCannotStopAGroupForGood` (`cmd/keelwright`, without the race detector), `TestAnotherMemberCannotOverfillAnEpoch` (`internal/protocol/hostile`) and `TestAMessageThatIsTooLongCostsOnlyItself` (`internal/transport`).

**Cost.** In a full epoch, a transaction of which no acceptor has a record waits until the epoch closes, which takes every acceptor. By arithmetic that needs some fifty hostile credentials, and an acceptor that is away. An acceptor cannot tell an invented id from a real one, so any bound on its memory has such a point. `TestAFullEpochKeepsNoHonestLockWaiting` shows it, and is expected to fail. An epoch that was too large before this fix no longer stops the group, but never closes.

**Why the rest stays.** A smaller last share would let more credentials in, but an honest service with many stranded parts would then wait sooner than it does now. To decide without a record would break P2.
The bound is that of one message and one record, so a fix does exist: an epoch's state and list could come in pieces. That changes the messages and records of closing, where a mistake gives a wrong answer. There was no time to build and check it, and it would move the bound to that of memory.
