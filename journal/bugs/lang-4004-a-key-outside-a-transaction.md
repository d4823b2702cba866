# lang-4004. Outside a transaction, a call with a key went to the first shard

**Fixed.** The outside search of the clients found it. Reads gave 0 for the customers who had moved, and 11 of 20 payments got 200 and were applied nowhere.

**Cause.** The clients sent such a request as it was. A shard does not check reads, and an `UPDATE` that finds no row fires no trigger.

**Fix.** The clients refuse it, in all four languages. To route it was rejected, since only a transaction keeps a slot from moving while it is used.

**Tests.** `TestACallWithAKeyIsRefusedOutsideATransaction` (`verify/e2e/middleware`), and one of that name in each library.

**Cost.** A caller cannot tell whether a service has shards, so it is refused for any service.
