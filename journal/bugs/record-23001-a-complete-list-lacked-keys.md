# record-23001. A complete list lacked the keys of a coordinator that had restarted

**Fixed.** The recorded runs at `aeb32630` found it.

**How it showed.** Two orders committed again after `keelwright lost`: one beside a plain store, and one whose retry chose another service.

**Cause.** It is that of [user-25001](user-25001-a-restart-left-a-lost-key-free.md).

**Fix.** It is the same. The command's report names the stores whose keys are held, and its exit status is then 1.

**Test.** `TestALostKeyThatNoAcceptorKnows` (`verify/e2e/restore`).

**Cost.** New keys wait for the list. See [the rules for keys](../keys-after-a-restore.md).
