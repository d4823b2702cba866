# fix-33301. In TypeScript, a loan waited for a check that it did not need, and a busy process refused work

**Fixed. A fix caused it:** `7cb58c54`, which has a pool check its server at each checkout. It was found by CI.

**How it showed.** "Express with Prisma" failed twice on a crowded machine, once with "the application's pool gave no connection within 1s".

**Cause.** The agent's loans were checked too. So a loan took two turns of the event loop where it had taken one, and that test's turns are long, since each request builds a Prisma client. That this tipped the wait over its second is inferred, and was not traced.

**Fix.** A loan skips the check. The agent already proves a borrowed session's server, by a lock that only its own database can show it.

**Test.** "a loan does not wait for the check of the pool's server" counts the statements, and failed before.

**Cost.** None.
