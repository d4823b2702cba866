# old-30. With hundreds of busy processes, one acceptor coordinates everything

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** With hundreds of busy service processes, [one acceptor coordinates every booking](../link-shards.md), and its state machine is two thirds busy at 30,000 a second. On virtual machines it [held messages back](../groups-and-the-wait-on-separate-machines.md#the-wait).

**Test.** None yet.
