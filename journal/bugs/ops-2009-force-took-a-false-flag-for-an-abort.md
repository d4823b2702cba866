# ops-2009. `force ID --abort=false` forced an abort

**Fixed.** Found by the outside search of the operator's tools.

**How it showed.** A script passed `--abort=$failed`. The command exited with 0, and a service discarded its part of a committed transaction.

**Cause.** The command checked that a flag was given, and took anything but a true `--commit` for an abort.

**Fix.** Exactly one of the two must be true. No other command has such a pair.

**Test.** `TestForceTakesNoFalseFlagForAnOrder` (`cmd/keelwright`).

**Cost.** None.
