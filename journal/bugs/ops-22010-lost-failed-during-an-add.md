# ops-22010. `keelwright lost` failed while an `add` waited for its machines

**Fixed.** The search of the operator's tools at `aeb32630` found it.

**How it showed.** It wanted a majority of a group of which no machine had started.

**Cause.** It needed every group in the profile.

**Fix.** It passes over a group that is joining, if no notice of its activation has been heard.

**Test.** `TestAListIsMadeWhileAnAddWaitsForItsMachines` (`cmd/keelwright`).

**Cost.** None.
