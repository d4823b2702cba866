# record-20. While one disk was nearly full, a moment's stall of another acceptor had transactions refused

**How it showed.** On a busy machine, the control of `TestNewWorkIsRefusedBeforeADiskThatTheMajorityNeedsFills` was refused as *busy*, although the two members with room were up. No answer was wrong.
With 24 such groups at once on five busy cores, and 200 transactions in each, 13 of 72 had a refusal. Every refusal came while a connected member was suspected, for 552 ms at most.

**Cause.** The rule of [record-5](record-5-disks-fill-while-one-is-away.md) took a member for out of reach 20 ms after it was suspected, which is about 35 ms of silence.

**Fix.** For that rule a silent member is within reach for a second, which is what counts as an outage elsewhere. One whose session has ended is out of reach at once, as before. None of 72 groups then had a refusal.

**Test.** `TestALowDiskRefusesNothingWhileAnotherMemberOnlyStalls` (`internal/protocol/acceptor`).

**Cost.** When an acceptor falls silent, a low disk takes new transactions for a second longer. Its free space is read only once a second anyway.

Somebody else has tried to break the fix, and found [record-25](record-25-a-hung-disk-beside-a-low-one.md), which is older.
