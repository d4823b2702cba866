# lang-9002. A lazy relation of TypeORM in a handler ended the Node process

**Fixed.**

**How it showed.** A handler awaited a lazy relation. That was refused, as it should be, and the process then exited with an unhandled rejection, although the handler had caught the error.

**Cause.** TypeORM adds a `then` of its own to each lazy load, with no handler for a failure.

**Fix.** In a transaction the shared loader throws before there is a promise, and says how to load the relation.

**What remains.** A lazy load that fails outside any transaction still ends the process, as it does without Keelwright.

**Test.** "refuses a lazy relation in a transaction, and loads it outside" (`sdk/typescript/tests/typeorm.test.mts`).
