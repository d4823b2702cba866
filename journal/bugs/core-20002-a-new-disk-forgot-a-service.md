# core-20002. After one lost disk and an `add`, a service that was only down was called invalid

**Fixed.** The search of the core at `aeb32630` found it.

**How it showed.** A service that was issued after `init` was down. One acceptor rejoined, and a group was added. 40 calls of 40 got `ErrInvalid`. Three rejoins in turn did the same.

**Cause.** Each acceptor kept its own file of the services that had connected, and a new disk never copied it. `add` took the new profiles' services from the first acceptor that answered. And a client believed the second group that it tried, though the first had known the service.

**Fix.** The services and their keys are part of [the record](../who-has-the-record.md). Members hand them over in every session, and older groups hand them to younger ones. The receiver leaves out those that it knows to be revoked. A disk that lacks the record says *unreachable* of a service that it does not know.
`add` and `replace` take the services of every acceptor that answers. A client returns one group's *unreachable* if the next says *invalid*.

**Tests.** `TestAServiceThatIsDownIsNotInvalidAfterEveryDiskWasEmptiedInTurn`, `TestAnAcceptorTakesAnothersWordForAServiceUnlessItIsRevoked` and `TestANewMachineIsGivenEveryServiceThatAnyAcceptorKnows`. The client's part has no test of its own.

**Cost.** A mistyped name is *unreachable*, and not *invalid*, while a partial disk is among those asked.
