# ops-5. `revoke HOLDER` from a backup left the holder's key working

**How it showed.** From a copy of the authority made before a `rotate`, the command printed "Revoked", and the client went on committing.

**Cause.** A trust list names keys, and a copy of the authority knows only its own.

**Fix.** Each certificate now names its holder's *term* (`internal/pki/term.go`). Revoking a holder, or replacing an acceptor, puts that term on the list, which shuts out all its keys, whichever copy issued them. Later keys begin the next term. With `--force` this also reaches a holder that the copy has never heard of.

**Tests.** `TestRevokingAHolderFromAnOldFolderDoesNotClaimTooMuch` and `TestRevokingAHolderShutsOutKeysThatThisCopyNeverIssued` (`cmd/keelwright`).

**Cost.** One more of the list's 4,096 entries for each holder. The authority's ledger has a new key, `term`, which earlier builds refuse. A certificate from an earlier build has no term until it is rotated. A copy that has missed a revocation issues that holder keys which are already revoked.

Refusing to revoke by name from a copy that is seen to be old was considered. It misses a `rotate` that no new list followed.
