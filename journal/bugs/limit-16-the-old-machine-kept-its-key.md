# limit-16. After `rejoin` on a new machine, the old one still counted towards a majority

**Fixed.** Found by the outside search of the documents' warnings. The guides' recipe was the bug.

**How it showed.** An old machine came back at its address, and committed new work with one other acceptor. No answer changed.

**Cause.** The guides had the operator give the new machine the old one's key.

**Fix.** They now revoke that key and make another, before `rejoin`.

We did not have the peers refuse an earlier disk. Whoever has the key can call any disk a new one, so that would keep nobody out. And an earlier disk under the same key is also a machine that was restored from a snapshot, which must be able to catch up.

An operator who skips the two commands still has two machines with one key. `rejoin` cannot tell a new machine from a new disk. The search's script skips them, so it still shows that, and a copy that follows the guide does not.

**Test.** `TestAMachineWhoseAddressWasGivenToAnotherStaysOut` (`cmd/keelwright`) runs the commands from the page.

**Cost.** Two more commands, which need the authority.
