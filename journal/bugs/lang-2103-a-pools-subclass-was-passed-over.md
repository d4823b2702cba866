# lang-2103. A handle went round a pool's subclass that chose the tenant

**Fixed.** The check of the libraries' fixes found it. Rows committed in the wrong schema.

**Cause.** The override never ran in the handler's context.

**Fix.** TypeScript and SQLAlchemy refuse such a pool. A `NullPool`'s `connect` listeners count as `checkout` ones.

**Test.** "a pool with its own way to give out clients is refused", and `test_a_pool_that_connects_for_each_caller_is_not_passed_over`.

**Cost.** Harmless overrides are refused too.
