# outside-1011. An event was lost when the leader of its stream was cut off

**Fixed.** It has the cause, the fix and the test of [outside-1001](outside-1001-an-event-that-was-never-stored.md), and the same search found it.

On nats-server 2.10.29, a leader that was cut off noted an event's id, could not commit it, and called the relay's repeat a duplicate. Of 252 committed events the stream had 251.
