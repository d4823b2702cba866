# core-6. Retiring a group that had lost two disks changed an outcome

**How it showed.** One service discarded its part, and the other later applied its own.

**Cause.** The successor announced lost epochs as closed, so the services forgot their vetoes.

**Fix.** For an inherited series, the floors cover only the lists that are held (`floors`, in `acceptor/expiry.go`).

**Tests.** `TestRetiringAGroupThatLostTwoDisksDoesNotChangeAnOutcome` (`internal/protocol`).

**Cost.** The services keep those epochs' records for good.
