# user-25001. A lost key committed twice after the list, if an acceptor had restarted

**Fixed.** The search as a user of `aeb32630` found it.

**How it showed.** Of 60 listed parts, 18 had no client. The list was called complete, and their retries all committed again.

**Cause.** Only a coordinator knows a commit's key, and a restart loses that. The client called a key free if no service had a copy, whatever the list lacked.

**Fix.** A restored store holds its keys until every entry has its client or has been repaired, or an operator frees them.

**Test.** `TestALostKeyThatNoAcceptorKnows` (`verify/e2e/restore`).

**Cost.** New keys wait for the list. See [the rules for keys](../keys-after-a-restore.md).
