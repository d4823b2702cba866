# core-124. A stolen name stops the other services of its store

**Refused.** No such credential is issued.

**How it showed.** Simulator seed 55000045, against P4. One store served two services, and a thief had a credential for one of them. It gave that name to another store, and the other service's transactions were no longer decided.
That breaks C2 until the credential is revoked. No outcome changes. It takes a credential that has only some of a store's names.
Seed 24051001014, whose late lookup was at first not explained, was this too: a forged message happened to be a claim, in a range where no operator gives a name back.

**Cause.** A store is accepted for all of its names or for none (`review`, in `acceptor/bindings.go`), and stops when it is turned away.

**Fix.** `keelwright issue` refuses a credential whose names overlap a current one's without being equal, and an external certificate serves one name. `--replace` changes a service's names, and leaves an overlap only until the old credential is revoked.
The ledger records a credential's names if it has several, which is the authority's version 2. One from an earlier release is recorded when it is next rotated.

**Tests.** `TestNoTwoCredentialsShareOnlySomeNames` (`cmd/keelwright`) and `TestASPIFFEIDCarriesAnIdentity` (`internal/config`). They replace `TestAServiceCannotStopAnotherThatSharesItsStore`, which began with such credentials.

**Tried.** That test passed with each of these, and neither was kept.

- An acceptor refuses to move a name for a credential that lacks the store's other names. The thief then claims the store's own identity, which any answer gives away, and posts a fork. The name is disputed, and the store stops as before.
  The rule also refuses an operator who moves one service to a store of its own, which looks the same as the theft.
- An acceptor takes the lost name out of the session, and serves the rest. By reading, that can lose a commit: the word that no dropped list named a store's services would leave out that name, and the store would discard its part.
  The store is also not told, so two stores could share out a credential's names in silence.

A sound fix has the store and the acceptors agree on each name by itself, in claims, marks, floors and vetoes. That was not built: a mistake in it gives a wrong answer where this bug gives none.
