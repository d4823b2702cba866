# join-18. A ticket could be cut back to that of an earlier call

**How it showed.** Found by reading. The ticket of the vessel's call of billing began with the whole ticket of the client's call of the vessel. Whoever saw the first could run the vessel's handler again, at another replica, once the transaction was over. That could not commit, but it showed the reply and took locks.

**Cause.** Every beginning of a chain was a good ticket.

**Fix.** A ticket carries a secret, whose hash is the last link's nonce. The service erases the secret before it adds a link.

**Tests.** `TestATicketCannotBeCutBackToAnEarlierCall` (`internal/ticket`).

**Cost.** Tickets are 16 bytes longer, and have version 2. Old and new builds refuse each other's, and say why.
