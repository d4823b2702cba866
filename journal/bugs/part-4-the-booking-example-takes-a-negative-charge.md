# part-4. The booking example took a negative charge, and raised the credit

**How it showed.** By reading, and then by calling billing's `Charge` with an amount of -100. The desk never sends one.

**Cause.** `Charge` checked only that the credit covered the amount, in `before` as in `after`.

**Fix.** Both refuse a negative amount.

**Test.** `TestANegativeChargeRaisesNoCredit` (`examples/booking`).

**Cost.** None.
