# lead-28005. After a restore, an acceptor's "no such service" passed for "no copy"

**Fixed.** The search of suspected wrong answers at `aeb32630` found it.

**How it showed.** The retry of a committed order was told *invalid*, while its other service was down and the acceptors had forgotten it.

**Cause.** The client took any *invalid* to mean that the service keeps no copies.

**Fix.** Only a plain store's own answer means that. It has a number, which no acceptor's failure has. Any other failure is *unknown*.

**Test.** `TestAServiceThatNoAcceptorKnowsDeniesNoCopy` (`verify/e2e/restore`).

**Cost.** None.
