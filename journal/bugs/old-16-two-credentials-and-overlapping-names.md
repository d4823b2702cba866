# old-16. Two credentials can have honest work refused, and an earlier one can stop a store

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** Two credentials that ask about the same invented ids look honest, so other work gives way to their recoveries. That is what remains of [open-20](open-20-invented-transactions-shut-others-out.md).
A credential with only some of a store's names is no longer issued, but one from an earlier release can still stop the store's other services. That is what remains of [core-124](core-124-a-stolen-name-stops-its-neighbours.md), which has the two fixes that failed.

**Test.** None yet.
