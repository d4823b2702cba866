# lang-3007. Under plain load, a trigger that caught every error lost nearly all its writes

**Fixed.** It has the cause, the fix and the test of [lang-3006](lang-3006-code-caught-a-guards-refusal.md), and the same search found it. It was never released.

A guard asks for a step's parts to go one by one by raising an error, and the trigger caught that. Of 200 committed bookings, at most 9 had their row of history.
