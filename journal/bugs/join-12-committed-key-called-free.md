# join-12. A key that had committed could give an error that means "free"

**How it showed.** An order was booked, one of its services went down, and a repeat with the same key gave an `UnappliedError`. By the guide, any error but `ErrUnknown` means that no try has committed.

**Cause.** The promise about keys left that error out.

**Fix.** With a key it matches `ErrUnknown`, whose advice is to try again with the same key. That is safe here too. `errors.As` still tells it apart. The agent calls it `unknown`, for the other languages.

**Tests.** `TestAnErrorOtherThanUnknownMeansThatTheKeyIsFree` (`internal/sdk`).

**Cost.** None.
