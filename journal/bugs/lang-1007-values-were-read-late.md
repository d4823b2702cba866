# lang-1007. A joined client of `pg` read a query's values late

**Fixed.** The outside search of the libraries found it. A handler reused its array, and committed with no rows.

**Cause.** The values reached `pg` only after a round trip to the agent.

**Fix.** The configuration is copied, and the values are encoded by `pg`'s own function, when the query is made.

**Test.** `same-as-plain.test.mts`.

**Cost.** A copy of each `Buffer`.
