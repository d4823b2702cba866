# join-60. A route of Express that gave `next` an error after it had responded could commit its first half

**How it showed.** A route wrote a row and answered 200. Its next query failed, and it passed the error on with `.catch(next)`, as is usual in Express 4. The handler of errors did nothing, and the row committed.

**Cause.** [join-56](join-56-express-threw-after-responding.md) watched what a handler throws, and not what it gives to `next`.

**Fix.** Each handler of a joined request gets a `next` that reports an error in the same way.

**Test.** "a route of Express that passes an error to next once it has responded commits nothing" (`sdk/typescript`).

**Cost.** None.

Somebody else has tried to break it, and found [join-66](join-66-an-error-that-express-never-answered.md).
