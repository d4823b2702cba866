# lang-5004. Between a shard's restore and its repair, a keyed repeat confirmed a change that no shard had

**Fixed.** The outside search of the clients found it.

**How it showed.** A keyed `Exec` charged a customer, whose slot then moved. The new owner was restored from before the move. A repeat with `ReadYourWrites` succeeded, while `Await` of the same id failed.

**Cause.** The fix of shard-1011 had only `Await` read the tables of a shard's heirs. The repeat asked the former owner alone, which has the receipt.

**Fix.** A repeat with `ReadYourWrites` makes the same check for each shard that took part. The libraries get it through the agent.

**Test.** `TestARepeatDoesNotConfirmAChangeThatItsNewOwnerHasLost` (`verify/e2e/shards`).

**Cost.** Such a repeat reads the tables of those shards and their heirs. It waits while one is down, and fails while one is in doubt, as `Await` does. That includes the shard that only keeps the key.
