# sql-600. A counter's new unit looks like a widening if its row is sold out

**Fixed,** by the first option below. `TestAnAbortAddsNothingToASoldOutRowWhoseUnitHasChanged` (`store/postgres/reserve`) showed it.

**How it showed.** A row had 3, and a part took them. Then `ALTER free TYPE bigint USING free * 100` ran outside a pause. The abort succeeded and left 3, where there should be 300.

**Cause.** [An abort takes a change of type for a widening](../widening-a-counter.md) if its row's count is the same afterwards. Every change of unit leaves 0 as it is.

| option | verdict |
| --- | --- |
| Keep the part held after every rewrite, as before | It is safe, but a plain widening under load then needs an operator. |
| Keep it held if the count is 0 | The same for rows that are sold out, and other expressions leave other counts alone. |
| Read the statement | The catalog does not record a `USING`, and an event trigger needs a superuser. |
