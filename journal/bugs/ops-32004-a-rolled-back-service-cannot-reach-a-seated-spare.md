# ops-32004. A service that is rolled back to 0.1.0 cannot reach the spares that hold seats, and stops working

**A limit of going back from 0.2.0 to 0.1.0.** It was found by the search of the operator's tools at `aeb32630`.

**How it showed.** Spares took two seats of four, one after the other, and the group was whole again. A service was then rolled back to 0.1.0. It ran on, logged "the certificate is not one of this cluster's", and all its transactions were refused. `status` said only that it "has been away", and that the group could lose any acceptor. With one seat at a spare it worked until another member stopped, and `status` did then say that it cannot connect to a spare, but still that the group could lose any one. A client of 0.1.0 logs the same. When `replace` had filled the seats, the service worked.

**Cause.** 0.1.0 expects the name of the seat in an acceptor's certificate, and a spare has its own. The group keeps a spare from taking a seat beside such a process, but not the reverse.

**Why it stays.** Both programs are released, and no change here can reach them. This build refuses every program of 0.1.0, with or without spares, so the case cannot arise in its clusters. The guide to rolling back now says to replace the seated spares before any process goes back.

**Test.** None, since it takes two earlier releases and nothing of this one.
