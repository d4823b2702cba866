# ops-32009. `replace` revokes a healthy machine that is waiting as the spare, and does not say so

**Fixed.** It was found by the search of the operator's tools at `aeb32630`.

**How it showed.** In a group of four, a spare had taken seat 0, and the machine `acceptor-0` had come back and was waiting as the spare. The machine in seat 0 then died, and the operator ran `keelwright replace --acceptor 0` before the seat had been given away. It exited 0 with no warning. But `acceptor-0` was now revoked too: it ran on and logged that members refuse it, and `status` no longer mentioned any spare. When another member died, its seat stayed empty. After the same replacement of seat 1, the waiting machine took that seat.

**Cause.** `Folder.Replace` revokes the seated machine, and also every earlier key of the name `acceptor-N`. `Provisioner.equip` refuses if the machine of that name has another seat, but not if it is waiting for one.

**Fix.** `replace` also refuses while a member lists the machine of that name as a spare. That machine takes the seat by itself once it is empty. An operator who wants it revoked stops it first.

**Test.** `TestReplacingASeatRevokesTheMachineThatHadIt` (`cmd/keelwright`).

**Cost.** None. The command already had the members' status.
