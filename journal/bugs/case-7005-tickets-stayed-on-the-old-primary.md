# case-7005. After a MariaDB or MySQL switchover, joined calls failed until a restart

**Fixed.** `3970b333` has the same code.

**How it showed.** We followed the guide under load: the old primary became read-only, and the address moved without breaking a connection. On both servers, every joined call then failed with error 1290 for the 25 s that we waited. They worked again only when we switched back.

**Cause.** Tickets have a pool of their own. The store dropped the idle connections of its other three when it found a read-only server, and nothing ever checked this one. The tests of switchovers made no joined call.

**Fix.** That pool is dropped with the others, and a connection on which a ticket is refused as read-only is closed. All work was back within 0.9 to 2.8 s of each of six switchovers.

**Test.** `TestJoinedCallsAreAdmittedAgainAfterASwitchover`.

**Cost.** No statement.
