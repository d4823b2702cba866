# core-1002. Keys were dropped at another service's retention

**Fixed.**

**How it showed.** The outside search of the core ran two services on one store, with retentions of a month and a minute. A key of the first committed twice.

**Cause.** Whichever service swept the store dated and dropped every claim, in all four stores.

**Fix.** Work carries its service's retention, and the store saves that in the claim's stamp, in a range that earlier releases leave alone. Moved keys get it too. To keep a whole store's claims for the longest retention would need no store's help, but that time could never be lowered.

**Tests.** The conformance case "another service's shorter retention drops no claim", and `TestEachServiceOfAStoreKeepsItsKeysForItsOwnRetention`.

**Cost.** One more statement a minute in SQL stores. An embedded store now keeps a key for its own retention plus the cluster's. No version changed, and the stamps date from `c900ee84`. An embedded store's earlier keys still go at any service's retention.
