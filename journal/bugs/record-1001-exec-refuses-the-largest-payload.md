# record-1001. `Exec` refuses a payload of `MaxPayloadBytes`

**Open.** Found by the outside check of the clients' record. It is the same bug as [core-1003](core-1003-exec-refuses-the-largest-payload.md), which has the cause, the fix and the test.
