# Checking the rules exhaustively

**Problem.** The quorum rule, participants that stand in for an acceptor, closing and expiry are not
in the paper, and their failures need a dozen steps or more in one order. Random testing cannot show
that no such order exists. The first model checked only safety, and conceded an old disk that nobody
could contradict. The rules that remove that concession had been argued on paper, and only their
core had been explored: three acceptors, no closing, no expiry and no liveness.

**Options.** Spin or Rumur would add a language, a package and a C compile to the test command.
Exploring the real `Acceptor` would need no second description, but its state has timers, counters
and random boots, so few states would ever be equal. Neither was tried. A breadth-first search over
a hand-written state runs under `go test`, and makes a mutation an `if`. The price is that the model
can drift from the code. It calls the real `internal/protocol/quorum`, and `verify/model/README.md` maps the rest.

**What keeps it small.**

- There is no network in the state. A request, once sent, can always be delivered.
- A bad disk has no state either: it answers anything. That is stronger than any real disk, and it
  turns two machines that play one member into a single flag.
- Answers are stored with the party that gave them, so sorting removes symmetric states.
- Restarts with a whole disk only weaken an answer, so most models leave them out. With three
  acceptors and two ballots they take 517,051 states to 5,420,932.
- Liveness needs no search for cycles. From each state one fresh ballot is run for each set that
  ought to be enough, and only once for states that differ in nothing durable.

Ballots are expensive. With three acceptors and an old disk, a second takes 5,110 states to 517,051,
and a third to tens of millions. So three ballots are behind a flag, and the mutations that need them
start after some fixed steps. One of those took 28 million states to find from the beginning.

**The rules as first written were unsafe.** Five faults were found while the model was being
designed, and before the rules landed. The model confirmed each, and keeps it as a mutation.

1. The highest accepted value overrode a veto. But a participant that has applied an abort stops
   reporting its register, so the highest value could be a commit that the abort had beaten.
2. A veto counted as an answer in phase 2 of a commit.
3. "Forgotten" counted in any phase 2. It proves that the epoch has closed, but that says nothing
   about an acceptance that was given earlier.
4. A seated boot that had lost its list acted as a blank acceptor, and still counted as seated.
5. Two disks known to be bad could give two outcomes, which the earlier rules had not allowed. One
   coordinator counted A before its loss and B after, and another counted them the other way round.

**Wrong guesses.** The first repair of the fourth fault had a seated boot wait for a copy of the list,
and an unseated one count as merely restarted. The first leaves locks held, and the second gives two
outcomes beside another known loss. Both are mutations now. The repair of the fifth was meant only
for ballots above 0, but the model with a moving bad disk showed that ballot 0 needs it too.

**What the model could not see.** It assumes that a ballot is used once. Reading the code against it
showed two ways for a boot to use one twice: a transaction's round could climb to a closing's, and a
recovery that had been given up could begin again from the same round. Its liveness check assumes
that a coordinator will start a fresh ballot, and in one case the code would have waited in the old
one for ever. An earlier reading found that a real `Store.Commit` can have left the list of held
parts without having returned, where the model commits in one step. The transcripts in
`internal/protocol/testdata` and the simulator run the real machines for that reason.

**Commits.** The first model is in `c2451dc`, and the one with participants and liveness in `94b9254`. Spin, Rumur and exploring the real acceptor were only argued.
