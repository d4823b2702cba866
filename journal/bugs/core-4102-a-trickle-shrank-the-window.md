# core-4102. After a trickle, most of a burst was aborted at a store with no queue

**Fixed.** Found by the outside search of [open-26's fix](open-26-more-is-admitted-than-can-be-finished.md), which caused it.

**How it showed.** A store's commits took 300 ms, however many ran at once. After 12 s at five a second, 218 of a burst of 300 were aborted as *busy*.

**Cause.** One call in hand counted as a busy store, so the allowance fell to what was offered. The trickle's answers also kept the line's clock running, and a probe for slow handlers cost a whole sync.

**Fix.** An allowance falls below its first size only while half of it is at the store (`flow/allowance.go`), and only then do late outcomes show a backlog. The clock runs only on answers that shorten a queue. The probe is gone.

**Test.** `TestAStoreThatKeepsUpIsRefusedNothing` (`participant`). The search's script now has no failure.

**Cost.** A light load teaches the window nothing of a slow store, so open-26's first burst can come again after any quiet spell.
