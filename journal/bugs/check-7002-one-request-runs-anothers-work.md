# check-7002. Code that requests share runs one's work in another's transaction

**A limit.** Verdict of a second reading (model-labelled): confirmed. A callback or a batch carries no sign of whose work it is, so it looks like the work of the request that runs it.
Its test is `aStatementOnAnotherThreadIsRefusedUnlessItSaysWhereItBelongs` in Java, and `prisma.test.mts` in TypeScript. They show what is detected, and none shows the wrong answer.

In Java it takes a callback on a future that several requests share. In Node it takes a DataLoader or a batching queue of the application's own. [The search for lost contexts](../lost-context.md#what-is-left) left both.
