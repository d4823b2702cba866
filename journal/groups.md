# Many groups, with nothing to agree on

**Problem.** One group's acceptors each write every transaction, so more machines in it add no capacity. More groups
do, but then everybody needs a list of them that changes under load, and a group that leaves still owes answers: to
lookups for an hour, and to an absent participant for ever.

**The id names the group.** A series id already began with its opener, so those 16 bits became group and member. Routing
is then a shift and a look at the list, Paxos never crosses groups, and a stale list cannot give a wrong answer, since
an acceptor speaks only of epochs that it voted in or has the list of.

**Raft for the list, or no agreement at all.** Neither was measured against the other; this is reasoning. Raft would
be a second replicated system, on machines that must themselves be retired. We listed what agreement would be for:

- *Who inherits.* Two groups that retire into each other at once would both believe that the other has everything.
  We tried on paper to let any group be the heir, with the last one standing chosen from the retirements known so far.
  It fails: a receipt given before a member knew that it was retiring can arrive afterwards. The cure is an order that
  never changes: an heir is always younger. The price is that the youngest group cannot be retired.
- *A new group's number.* Two additions from two copies of the cluster's folder could pick the same. Each draws a
  token, an acceptor keeps the first that it hears, and a group becomes active only with a majority of every other.
  The price is that nothing can be added while some group has no majority.
- *A member's address.* The higher generation wins. Two machines that play one member are no worse than one bad disk,
  so keeping the old one out is for progress only.

With that, every field only moves forward, and acceptors merge and pass on whatever is news.

**Only closed epochs move.** Copying open ones would be Paxos reconfiguration. Waiting for them to close costs the
20 s submit window: in `grow.toml` at 1,000 bookings a second both retirements took 22 s, about 1.3 s of it copying.
The heir takes an inherited series as "closed, lists missing", a state that already existed for a lost archive, so
fetching, floors and expiry needed no second version. Retention starts again there, since uptimes do not compare.

**Retiring takes F+2, always.** At first a bare majority of vouched disks would do, as it does for a ballot. In 2 of
100,000 simulator seeds one of those was silently old, and had forgotten a series that only it and the absent member
had saved. The heir never heard of the series, so its locks were held for ever, even with every machine well again. A
ballot takes that risk because P4 forces it to. Nothing forces a retirement, so it now waits for a repair or a replacement.

**Steering.** A client draws two groups, and at first took the one that it was waiting on less. A latency threshold was the
alternative, but a slow *service* makes every group look slow at random, and a threshold has to be tuned. It now compares
their members, and by their quickest commits and their distance as well ([steering.md](steering.md)).

**Idle cost.** Each service process has a session to every acceptor. CPU of one lab service process with 60 acceptors,
5% loss and no load, over 12 s on a heavily shared machine, one run each:

| | share of a core |
| --- | --- |
| keepalive after 1 s | 1.79% |
| after 400 ms, which witnesses turned out to need | 2.31% |
| and all pings on a common 200 ms beat | 1.39% |
| and floors sent less often as groups are added | 0.80% |

**What went wrong.** The simulator found that a replaced machine which connected just after its replacement, before the
list had arrived, displaced it for good. And the lab at first let 19 groups in at once, each operator making two TLS
handshakes with each of 60 acceptors every round; on a busy machine that did not finish in a minute. The admin client
now keeps its connections, and the lab founds its groups in turn.

**Commits.** Groups are in `236bf3b`, and the rule for retiring in `3a4164c`. Raft, and any group as the heir, were only argued.
