# An update before a store knows that it is a shard

**Problem.** An embedded store that is empty, or restored from before its split, has no records of slots. So it took an `Update` before `Start`, for any key.
As the first shard, `shard repair` then deleted the rows of slots that others own, as if they were stale copies. As a later shard, it kept them under the service's name, where no handler looks.

**The rule.** A row that may have no other copy is never hidden, and is deleted only on an operator's word. The store notes each service that it updates while it has no slots.

- If such a service's rows would be hidden, the store refuses to become that shard, and changes nothing.
- It deletes such a service's rows only from a slot that it has drained for a move. That shows that the slot was its own after the update, so the move has copied the row.
  Otherwise the repair stops, after every slot is served again, and names a row. `--discard` is the operator's word.

The tests are in `verify/e2e/shards/seeded_test.go`. The notes are rows like any other, so the format is the same.

| option | why it lost |
| --- | --- |
| Refuse every `Update` before `Start`. | It stops every program that seeds its store. |
| Have `Open` read `KEELWRIGHT_SHARDED`. | A later shard has only its credential's name, and a separate program that seeds has neither. |
| Note only the updates of this process. | A separate program, or a restart, would lose the note. |
| Keep every row from before the split. | Each restore from before a move would stop, though handlers wrote all its rows. |

**The price.** A store that was seeded long before its split, and is restored from before a move, also stops the repair. Nothing in a store shows whether an update came before its backup or after it.
An earlier release makes no such note, so a split begins by upgrading every program that opens the store.
