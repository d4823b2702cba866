# ops-1005. `revoke --replaced` shut out a running console

**Fixed.** Found by the outside search of the operator's tools.

**How it showed.** A console still had an admin's old profile. `credentials` showed that key as unused, and `revoke --replaced` revoked it.

**Cause.** An acceptor listed only the sessions of the commit protocol.

**Fix.** It also lists the admins who have a connection open. We did not count every caller of the last minute, since a `status` before a rotation would then hold up its end.

**Test.** `TestAnAdminsOldKeyIsNotRevokedWhileItIsInUse` (`cmd/keelwright`).

**Cost.** None.
