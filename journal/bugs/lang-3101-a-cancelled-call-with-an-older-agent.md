# lang-3101. With the agent of 9d016a19, a cancelled Python call counted beside its repeat

**Fixed.** The check of the fixes of joined work found it.

**Cause.** The fix of limit-6 reports such a call's answer, and an older agent took that for success.

**Fix.** The library fails the scope itself, at no cost. The two must still be upgraded together, so no test runs that pair.
