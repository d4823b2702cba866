# sql-14. A value that was too long was cut, and not refused

**How it showed.** `NOOSL-2` committed as `NOOSL`, in a column whose type is a domain over `varchar(5)`.

**Cause.** The argument was cast to the domain, and a cast cuts.

**Fix.** It is cast to the type under all the domains (`findBase`, in `catalog.go`), and then assigned, which refuses.

**Tests.** `TestAValueThatIsTooLongForItsDomainIsNotCut` (`store/postgres/reserve`).

**Cost.** One more pass over a `Custom`'s arguments before the vote.
