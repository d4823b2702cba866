# guard-6002. Any client could fetch another's result

**Fixed.** A reading of the documents' warnings found it.

**How it showed.** A client with the id of another's `Exec` called `Await`, and was given each service's result.

**Fix.** A service keeps the client's name beside each result, and gives the result to no other, unless it has `WithSharedKeys`. A result in a vote names its client too. [The decision](../owners-of-results.md) has the three routes, and who may read a result of `3970b333`.

**Tests.** `internal/apitest/results_test.go`, `TestAVotesResultGoesOnlyToItsOwnClient`, `TestADirectVotesResultGoesOnlyToItsOwnClient`, and in each store a test that the name outlasts the result.

**Cost.** One more row for each result that is not empty.
