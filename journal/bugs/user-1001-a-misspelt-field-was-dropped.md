# user-1001. The agent's JSON API dropped a misspelt field

**Fixed.** Found by the outside search as a new user. It is the same bug as [guard-1002](guard-1002-a-misspelt-field-was-dropped.md), which has the cause, the fix and the test.
