# ops-2010. After a rotation, a service that was down was forgotten

**Fixed.** Found by the outside search of the operator's tools.

**How it showed.** A service was down during `rotate`, `revoke --replaced` and a restart of the acceptors. Its clients were told *invalid*, and `status` no longer listed it.

**Cause.** An acceptor forgot a service once the last key that it had used was revoked.

**Fix.** It forgets one only when its holder is revoked. A certificate that names no term is still judged by its key.

**Test.** `TestAServiceIssuedLaterIsRememberedUntilItIsRevoked` (`cmd/keelwright`).

**Cost.** To be rid of a service, an operator revokes its name, and not its key or its file.
