# ops-32009. `replace` revoked a healthy machine that was waiting as the spare

**Fixed.** No answer was wrong.

**How it showed.** In a search of the operator's tools, the machine `acceptor-0` had lost its seat and waited as the spare. The machine in seat 0 died, and `replace --acceptor 0` was run before the seat had been given away.
It exited 0, but had also revoked the waiting machine. When another member died, its seat stayed empty.

**Cause.** A replacement revokes every earlier key of its acceptor's name. `replace` refused if the machine of that name had another seat, but not if it was waiting for one.

**Fix.** It now refuses that too, and says to let the machine take the seat, or to stop it first. It costs nothing else.

**Test.** `TestASpareTakesASeatAndTheMemberThatLostItBecomesOne` (`cmd/keelwright`) and `TestReplacingASeatRevokesTheMachineThatHadIt` check the refusal. There the seat is filled, since an empty one would go to that spare within seconds. The search's script has the empty seat, and now stops at the refusal.
