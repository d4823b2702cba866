# sql-4101. After a credential gained a name, its earlier events were never published

**Fixed.** The fix of [lang-4003](lang-4003-a-relay-took-another-services-events.md) caused it, the attack on that fix found it, and it was never released.

**How it showed.** `billing` restarted as `billing` and `audit`. The two events that it had left, and all later ones with their keys, stayed in the outbox.

**Cause.** Events are marked with a credential's first name, and a relay took only those.

**Fix.** A relay takes the events of any of its names. A name that has been taken out may be another process's now, so its events wait, and the relay logs a statement that frees them.

**Test.** `TestTwoServicesInOneDatabaseEachPublishTheirOwnEvents` (`verify/e2e/outbox`).
