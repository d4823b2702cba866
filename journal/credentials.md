# Revoking and rotating without a restart

**Problem.** Credentials never expired and could not be revoked, so a leaked key meant a new
cluster. A revocation has to reach an acceptor that is down or has lost its disk, and the services
too, since they believe whatever an acceptor's key tells them.

**Options.** These were weighed, not measured.

- Short-lived certificates and no revocation. Liveness would then rest on wall clocks and on a
  renewal service, against P4. Expiry is offered, but is not the default.
- A list that admins post, merged like the layout. But then a stolen admin key could revoke
  everybody for good, and the Paxos core would have to know of keys.
- X.509 CRLs. They have no way to introduce the next CA, and many intermediates may not sign them.
- One list of CAs and revoked keys, versioned, and signed by a CA of the version before. Chosen.
  Anybody can carry it, so it spreads from session to session in `internal/node`, and the protocol
  does not know of it. The same list rotates the CA. A cluster that has never used it sends nothing.

**Details that matter.**

- The issuing CA is the trust anchor, even when it is an intermediate. Trusting the company's root
  would let any of its other intermediates make an acceptor.
- The cluster's name was a digest of its CA's key, which cannot outlive a rotation. It is now random,
  and written in every certificate, which also lets clusters share a CA.
- `crypto/tls` takes a fixed pool of CAs, so a `Keyring` verifies in `VerifyConnection`.
- The commands reach the acceptors with a credential that they issue in memory, or revoking one's own
  admin key could never be confirmed.
- A process that takes a new key renews its sessions. Otherwise nobody could tell when the old one
  had gone out of use.
- At first each process closed a quarter of its own sessions every half second. That passed
  `TestEveryCredentialIsExchangedWhileItRuns` twice, and then a commit was refused as "yard:
  unreachable". Acceptors that start together sweep together, so all three could drop one service
  at once. Now an acceptor only asks, and the dialer, which sees all its sessions, renews one at a time.
  The same run showed `--finish` ending a session in which an acceptor had shown its old key, which
  had not counted as in use.
- Then 2 runs in 20 never finished rotating: a handshake that showed the old key and ended after the
  reload was taken for a new one. We had seen that race, and wrongly thought it too narrow to matter.
  A session now remembers when its handshake began. After that, 40 runs in 40 passed, with no commit
  slower than 204 ms while eight ran at once on shared cores.

**Found by reading the code as an attacker.**

- An admin's credential was a client's too, with no limit on services.
- Ending a handshake waited for its running step, inside the loop. A stranger chose how long that
  was, by showing a long chain of slow keys. Now it does not wait, and chains are ignored.
- Eight hosts could hold every pending handshake for as long as they liked. A newcomer now evicts
  from a host with twice its share. Evicting the oldest regardless would let a crowd of honest
  dialers evict each other for ever.
- The admin port took any number of connections, from the same file descriptors as the log.

With those fixed, 63 MiB of half-finished handshakes from one host earned 38 KiB of answers and
grew the heap by 2.4 MiB, while commits went on.

**Left open.** There is no quota for each credential, so an authenticated peer can crowd others out
until it is revoked. docs/concepts/security.md lists what else.

**Commits.** The choice is in `fa24c8a`. The other options were only argued.
