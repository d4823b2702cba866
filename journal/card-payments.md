# Paying by card

**Problem.** A card processor takes seconds and cannot prepare. In a trial, an authorization of 4 s inside `Run` outlasted the lease and was made twice. Authorizing first and capturing through the outbox worked, but a crash between the two orphaned the authorization.

| option | result |
| --- | --- |
| The processor is a participant, whose prepare authorizes. | Argued only. It misses the vote deadline, and the other services hold their locks meanwhile. |
| A sweeper asks by the order's `Key` whether it committed, and voids it if not. | Argued only. A repeat may still book afterwards, so the void would have to claim the key too, and keys expire. |
| **One row, committed before the authorization, which the booking changes.** | Chosen. Its lock orders the booking and the sweeper, and the library needs nothing new. |

[The example](../examples/booking/README.md#paying-by-card) has the recipe. It needs one thing of the processor beyond safe repeats: a void must also refuse an authorization that arrives later. Without that, no caller that has crashed can know that its request is not still on its way.

## The test

In each round one order waits at each of ten points, and one process is killed. The customers then repeat their orders, or leave while a second checkout abandons every open payment at once. It fails if the booking does not check that the row is still open.

We first stalled the vote with a deferred trigger. The order never got that far, apparently because the trigger ran within the call. The test now holds the statements themselves on their way to PostgreSQL.
