# user-25004. Settling blocked for good an order that every service had lost

**Fixed.** The search as a user of `aeb32630` found it.

**How it showed.** After a restore of all stores to one pause, the order was called committed, and its repairs succeeded without applying it.

**Cause.** A part that was mended by hand and one that was given up had the same state.

**Fix.** A settlement says which. `--as undone` frees the key, at its store last, and only if every service has the part listed and none has repaired it.

**Test.** `TestAnOrderThatEveryServiceHasLostCanBeUndone` (`verify/e2e/restore`).

**Cost.** Such a settlement needs `--as`.
