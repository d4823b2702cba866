# ops-3. An acceptor deleted an archive in a later Pebble format

**How it showed.** With the format raised, each acceptor logged "the archive is damaged" and deleted it. A commit became unknown for good.

**Cause.** Every error of Pebble's was taken for damage, and damage was deleted.

**Fix.** The format is read from its marker's name first, and an unknown one stops the server. A damaged log or archive is now set aside under a new name each time, and only an operator deletes it.

**Tests.** `TestAnArchiveInALaterPebbleFormatIsLeftAlone` (`cmd/keelwright`) and `TestNothingThatIsSetAsideIsDeleted` (`internal/server`).

**Cost.** What is set aside takes room until it is deleted.
