# ops-9. `force` stopped midway, and said to run it again

**How it showed.** In the audit's `force` scenario on an overloaded machine (seed 2977623686), an acceptor refused one order of 119. The seed did not show it again, and that record is gone.

**Cause.** By reading: each acceptor judges afresh whether the transaction is undecidable, and says no for as long as it suspects any member. So a moment's stall stops the command. That this is what the audit saw has not been shown.

**Fix.** An acceptor that has heard of the order from another takes it without judging again, and the command repeats a refused order three times.

**Test.** `TestForceOutlastsAMomentsRefusal` (`internal/admin`).

**Cost.** A real refusal is reported 0.6 s later.
