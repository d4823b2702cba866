# core-18. A name that a thief had taken stayed taken after the revocation

**How it showed.** The simulator's seed 15000426 missed P4, at `2eb5e1b`. A stolen credential had claimed its service's name for another store, and was then revoked. The real store was given no work again.

**Cause.** Since [part-1](part-1-two-stores-under-one-name.md), a service's own credential can give its name to another store, and the acceptors did not save which key did so.

**Fix.** A binding has the key that made it, and a dispute has both sides'. Once one is revoked, the next generation goes to the first store that asks with a good credential and has had the name before, which a floor in its data shows. An empty store is still turned away, since the revoked key may be the real store's own. [Marks](check-1-a-copy-served-beside-its-original.md) end with their key too.

**Tests.** `TestATakenNameComesBackWithTheRevocation` (`internal/protocol/hostile`), a case of `TestOneNameHasOneStore`, and the planted bug `revocation-frees-a-name`. In the seeds with rivals, the simulator's thief now sends claims and marks on purpose.

**Cost.** The record of bindings has two more fields. A revocation uses up a generation.

**Limits.** If the name was stolen before its store had ever served, that store needs an operator: it looks just like an empty one. This fix took every revoked key for stolen, which was [core-250](core-250-a-rotation-let-a-wrong-store-in.md). Since [core-251](core-251-a-theft-withdraws-the-holders-word-too.md), the name comes back only with `revoke --free-name`.
