# External issuers

**The problem.** Teams on Kubernetes get certificates from cert-manager or SPIRE, as three PEM files. Four things stood in the way.
A SPIFFE ID may have no query, and ours had the services there. Only a CA on the signed trust list could issue, and directly, while SPIRE changes its
intermediate every day and shows its key to nobody. Tickets were signed only with Ed25519. And revocation named keys, which such an issuer replaces by itself.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Give cert-manager the authority's CA | It does nothing for SPIRE, and puts the key that signs revocations inside the cluster. |
| Put the issuer's roots on the signed trust list | A new format, and each change of root would need the authority, which is kept offline. |
| Let the bundle vouch for any certificate | A bundle that holds the cluster's own CA would silently undo `rotate-ca --finish`, and a root would admit the siblings of an imported CA. |
| **The bundle vouches only for `spiffe://`, and the trust list only for `keelwright://`** | Chosen. A cluster that never runs `trust-issuer` is as it was. |

## What had to change with it

- **A holder can be revoked.** A hash of its name goes on the list as if it were a key, so the list's format is the same. A cut-off date was considered, so
  that the name could be used again, but whoever can still reach the issuer would just ask again.
- **The holder has the account.** A workload can get any number of keys, and each would have brought a new share of every acceptor. The price is that
  revoking one key no longer withdraws a service's claims; revoking the holder does.
- **DNS names are ignored.** Before, only an acceptor's certificate could answer a dial, because no other had a DNS name or that usage. External ones may have both.
- **A new certificate renews the sessions, and not only a new key.** cert-manager can keep the key. The sessions would then have run until the old certificate expired, and all ended together.
- **The admin's client reloads too.** It read its profile once, which a console with a certificate of one hour would not have survived.
- **Chains are checked from the root down** before the standard library checks them from the leaf up, so that a stranger cannot make an acceptor compute with huge keys.

## The test

`TestExternalCertificatesAreRenewedAndRevokedUnderLoad` runs the chart's pods with eight callers committing. It renews every certificate three times: with the same
keys, under a new root, and without the old root. Then it revokes a key and a holder. In its first run none of 4,819 commits failed, and the slowest took 116 ms, under
the race detector on a busy machine. No node fails in it.

By hand, a running cluster was also moved to certificates from OpenSSL, with RSA and Ed25519 keys below a P-384 intermediate, while 16 callers committed. One acceptor
was killed across a renewal and restarted, and another was killed and replaced. None of 150,123 commits failed, and the slowest took 103 ms. That run
counted the client's errors, and did not check a history.

**Commits.** The choice is in `e52374f`. The other options were only argued.
