# seeds-17003. A store denied a commit before its check had ended

**Fixed.** It was a wrong answer, and came with `Await`'s `ErrLost` and the copies of keys. It was a lead in [seeds-17002](seeds-17002-a-restored-store-was-served.md).

**How it showed.** In a cluster of two groups, a stale copy lacks one commit, whose group is away. The other group admits the copy.

- `Await` gave `ErrLost`, which tells the caller to make the changes again. The original was then chosen, and had them.
- If the store does not count its failovers, it also denied having a copy of a key that another service had lost in a restore. The retry was told "refused, nothing happened", which with a key means that no earlier try has committed.

With one group, a failover in mid-question let the standby deny the part once. The client asks twice before it says `ErrLost`, so that gave only a needless `ErrCannotTell`.

**Cause.** A process takes requests once it is admitted. Steps and keys wait for the rest of the check, and these two answers did not.

**Fix.** Both denials need a store that every group has checked (`MayDeny`), and has not failed over since (`cleared`, in `internal/service/failover.go`). Until then `Await` waits, and the retry's error is *unknown*. A store that has the part still confirms it at once.

| option | why not |
| --- | --- |
| The wait of steps, `awaitCheck`, before every `Await` | A store that has the part could not say so while a group is away. |
| The test of keys, `vouch` | It refuses every store that counts no failovers, and also waits for keys that are in doubt. |
| An error in place of a wait | The client would say `ErrCannotTell`, which sends its caller to look at the data. A wait that is cut short says to wait again. |

**The other requests,** from reading the code. Only the former owner has a test.

| request | before the check has ended |
| --- | --- |
| A result | It goes the way of `Await`, and is committed with its part. A repaired part is looked for only after the check, so it too could be called lost, with no copy involved. The fix covers that, but no test shows it. |
| A step, a joined call, `keelwright lost` and `keelwright key` | They wait in `awaitCheck`. |
| A key or a repair | It is not called free without `vouch`. |
| A shard's table | It is refused. |
| A key at a former owner | The first fix left this denial unguarded, since the client has just read that shard's table. But a failover between the two questions let a key commit twice, as a test then showed. It now follows the rule for a copy of a key (`vouchForDenial`). A key that is found is still given at once. |
| A list of shards, or a short id's result | A denial gives only `ErrCannotTell` or *unknown*. |
| What a pause asks | A store that counts its failovers objects. Any other says what it holds. A pause asks through a majority of every group, so that store's check would have to stall for the whole pause. It was not tried. |

**A regression, mended.** At `159c790f` a denial needed a store that may begin work, and so one whose name is saved. With one acceptor of three away, a restored store then never said `ErrLost`, as [a check from outside](../promises-at-159c790f.md#failures) showed.
The name is not needed. A store with commits has been named, so any majority turns its rivals away, unless an operator has given it up. `TestARestoredStoreCallsAPartLostWhileAnAcceptorIsAway` failed before that change.

**Wrong guess.** The first tests never let the second group in. It offered no epochs, so the client had no relay, and `Await` only waited. Yet that group, which was still joining, admitted the copy.

**Tests.** `TestAwaitCallsNoPartLostUntilItsStoreIsChecked`, `TestNoCopyOfAKeyIsDeniedUntilItsStoreIsChecked` and `TestAwaitTakesNoDenialFromAnUncheckedStandby`. Each failed three times in three without the fix.

`TestALostKeyCommitsOnceThoughItsFormerOwnerFailsOver` applied a deposit twice without the former owner's guard. Its first form passed without the guard: the retry's work was at the former owner, which was therefore asked for a copy of the key too, and that question was guarded. No test has a stale copy start between the two questions, or shows a key wrongly called expired, which the same denial could cause.

**Cost.** If a service starts while a group is away, `Await` waits for that group before it gives `ErrLost`, even where that is true. It also waits for the outcome of an earlier vote that is undecided.

While a former owner is being checked, a try that has to ask it is *unknown*, even if its key is new. Each turn stores one more number, which was not timed.
