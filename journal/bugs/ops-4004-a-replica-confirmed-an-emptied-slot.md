# ops-4004. For two seconds after a repair, a shard's other replicas confirmed lost changes

**Fixed.** The outside search of the operator's tools found this gap in the fix of shard-1011.

**Cause.** A replica went by what it remembered of emptied slots, and looked again only every two seconds. The repair also told the former owners only after it had opened the slots, so a kill between those left the gap open.

**Fix.** A shard asks its store before each confirmation, and the repair tells the former owners first.

**Test.** `TestALossIsConfirmedByNobodyOnceItsSlotIsOpenAgain` (`verify/e2e/shards`) has the kill. The replicas were checked only with the script that first showed the bug.

**Cost.** One more read of a shard's store for each `Await` or `ReadYourWrites`.
