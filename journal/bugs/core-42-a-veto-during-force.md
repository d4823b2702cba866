# core-42. A veto during `force` gave two outcomes

**How it showed.** Every disk was whole. A service disputed a presumed abort, and an operator forced a commit. The first acceptor to get the order had an honest service apply its part.
The liar then sent a veto to another acceptor, which told a client *aborted*. It could time that, since it is told of the order too.

**Cause.** A member's word that there was a dispute did not bind it. A veto or a revocation could end the dispute before the order arrived. The model assumed that neither would.

**Fix.** A member that is given such an order saves its agreement, and from then on tells no abort. The services are told only once every member has agreed (`acceptor/operator.go`).

**Tests.** `TestAServiceCannotDisputeAndThenVetoWhileAnOrderIsGiven` (`internal/protocol`), the model in `verify/model/disputes` without that assumption, and two planted bugs.

**Cost.** A new kind of finding, and one more sync. If the command stops midway, no service is told until it is run again.
