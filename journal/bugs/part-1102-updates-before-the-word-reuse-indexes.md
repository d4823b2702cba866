# part-1102. Updates between a restore and its word reuse indexes of the ledger

**Open.**

**How it showed.** By reading the fix of limit-4. If a program records as many entries as were lost before the loss is accepted, a consumer that was not moved back skips them.

**Cause.** A store cannot know that it has been restored until it is served. By reading, the indexes also do not leap if another service of the store has already been given that generation, or a later one.

**Test.** `TestAConsumerSkipsNoUpdateFromBeforeTheLossWasAccepted`, which is expected to fail.
