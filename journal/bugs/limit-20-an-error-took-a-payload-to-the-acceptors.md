# limit-20. A database's error took a payload to every admin, and to every acceptor's disk

**Fixed.** Found by the outside search of the documents' warnings.

**How it showed.** `keelwright why` printed a duplicate entry's value, which was the whole payload. It was also in all three acceptors' logs.

**Cause.** Any error's text was the vote's reason, which is saved with the abort.

**Fix.** An acceptor saves and shows only `Why.Public`: the cause, the service, and the reason of a decline or of Keelwright's own refusals. The client still gets the whole text, from the acceptor's memory.

We did not have services send less, as was first proposed. A programmer would have lost the handler's error, and services of an earlier release would have gone on leaking.

`pending` and the console also showed the text of a store's failed `Commit`. An application's own store can put anything there, so they now say only that it failed, and the service logs the text (`TestPendingShowsWhatIsNotAppliedAndWhoIsDown`). `status` still shows why a store cannot list its parts, a call that is given no payload.

**Test.** `TestAnErrorTakesNoPayloadToAnAcceptorsDiskOrToAnOperator` (`cmd/keelwright`).

**Cost.** An operator sees that a handler failed, and must ask its client or its service why.
