# case-7002. A client of another name was told to doubt a commit

**Fixed.** It came from two changes since `3970b333`: [results have owners](../owners-of-results.md), and `Await` has `ErrCannotTell`.

**How it showed.** On a healthy cluster, `Await` of another client's result matched `ErrCannotTell`, and said that nobody could tell whether the changes were kept.

**Cause.** Every refusal that was not a proven loss counted as a doubt, even one that only said that this client may not ask.

**Fix.** That refusal is an `UnappliedError` which matches neither `ErrLost` nor `ErrCannotTell`. It also saves the client a round of questions.
The first fix did so for every invalid question, but a service that cannot be asked at all has confirmed nothing, so that is still `ErrCannotTell`.

**Tests.** `TestOnlyItsOwnClientFetchesAResultByItsID` and `TestAResultThatOutlastsItsReceiptIsStillItsClients`.
