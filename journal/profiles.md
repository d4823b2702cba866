# One file for each process, with its rights in the certificate

**Problem.** Hundreds of services each need the acceptors' addresses, the CA, a certificate and a
key. Adding a service must not restart an acceptor, and a service must vote only as itself.

**Options.** Nothing here was measured; the choice rests on reasoning.

- A configuration file and three PEM files: four paths to get wrong, and pieces of two clusters can
  be mixed without anyone noticing until a handshake fails.
- A table of who may do what, kept at the acceptors: every new service changes 2F+1 machines, and
  they can disagree.
- One self-contained profile whose certificate carries the role and the services. Chosen. `Load`
  can check that all the pieces belong together, and `issue` touches no acceptor.

**Details that matter.**

- Only acceptors' certificates have a DNS name and the server usage. A service that is *called*
  `acceptor-1` therefore cannot answer a dial (`TestWhoCanShakeHands`).
- Certificates are valid from 1970 to 9999. With ordinary dates, a participant that restarts with a
  wrong clock could not connect, and would keep its locks although everyone can talk, against P4.
- The vote deadline is capped at 4 s, leaving a second of P4's five to save and tell the abort.

**Cost.** By default a credential never expires, so a leaked key must be revoked; see credentials.md.
The addresses are in every profile, so use DNS names if machines may move.

**Commits.** The choice is in `915e2ed`. The other options were only argued.
