# core-20001. Machines that had moved between seats twice locked out every process that started

**Fixed.** No answer was wrong.

**How it showed.** The search of the core at `aeb32630` stopped each member of a group of four in turn, so that with one spare every machine moved one seat on. It then revoked a client, and did a second such round.
All four seats served, but `Dial`, `status` and `revoke` failed with "it is acceptor-1, not acceptor-0", and a service that restarted kept its lock. That happened in 3 runs of 3, and never without the `revoke`.
A running service that was cut off during the second round needed no `revoke`, and never connected again.

**Cause.** A first profile's entry names a machine's credential, and a dial accepted that machine in any seat. `revoke` writes the present seats into the profiles, and a running process has them in its layout.
Such an entry was good only for one generation of one seat, although its generation says which machine that is.

**Fix.** A peer is a machine, whatever its seat. A dial's name includes the machine that was given the seat (`Acceptor.ServerName`), and `Admits` believes a machine that the list seats when it claims a later seat.
Its word on the layout would have been taken anyway. A spare that is not known to have had a seat is still refused, and so is one that is known to have left.
The `seat` file, `rejoin` and a waiting spare dial through the same two functions. Profiles that were already rewritten work again as they are.

Two acceptors must say that a profile's entry has gone before a process stops dialling it. Those are now counted by machine, since one machine can claim one seat after another.

**The other option** was to let the handshake accept any seat of the group, and leave all to `Admits`. That is shorter. But a dial that reached another member through a stale name would then count as connected, and stop resolving that name.

**Cost.** None. No format or message changes. A log's name for such a dial is now like `acceptor-1.machine-eb4d6b8`.

**Test.** `TestAProfileThatListsSeatsFindsTheirMachinesInOthers` (`cmd/keelwright`) failed before, with that same error.
`TestASeatCertificateProvesOnlyWhichMachineClaimsTheSeat` used to demand that a seated spare be refused in every other seat, which was this bug. It now has the three cases that must still be refused, and catches the planted bug `any-spare-moves-on`.
