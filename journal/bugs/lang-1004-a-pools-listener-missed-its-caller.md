# lang-1004. A pool's listener did not see the handler, so a write went to another tenant

**Fixed.** The outside search of the libraries found it. SQLAlchemy's `checkout` listener chose the schema, and a joined write landed in that of the last request.

**Cause.** The connection is taken before the handler runs, in a context of its own.

**Fix.** Such listeners, and psycopg's `check`, are called again in the handler's context. In Python the agent refuses a change to the session there. [TypeScript](lang-2102-a-listener-ended-the-process.md) compares their statements. Refusing every listener was rejected, since most only count. A pool's subclass with its own way to give out connections cannot be called again, and is refused, in Java too. A listener with `named=True` was at first taken for SQLAlchemy's own, and passed over.

**Test.** Those that end in "is not passed over", and `aDataSourceThatMayDependOnItsCallerIsNotTakenForAPool`. The program that first showed the bug now stops with an error.

**Cost.** Listeners run more often, and harmless subclasses are refused too. So is a method that is assigned to one of psycopg's pools. Nothing shows what a Java `DataSource` depends on, so any but a well-known pool needs the application's word.

**A `NullPool`** connects for each caller, so a `do_connect` listener or a `creator` could choose a tenant too. Such listeners are called again, and must choose the same arguments. The password may differ, since some fetch a token.
A `creator`, or a listener that connects by itself, could set anything in its session, so each is refused. The tests are `test_a_do_connect_listener_that_depends_on_its_caller_is_not_passed_over` and its neighbours.
