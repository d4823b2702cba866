# ops-5007. The guide let a backup be dumped from a standby

**Fixed** in the guide. The search of the operator's tools found it. `9d016a19` has it too.

**How it showed.** Under a pause that held, one database was dumped from a synchronous standby whose replay was waiting. The dumps had 49 and 111 bookings.

**Cause.** A store waits for its standby to flush, and not to apply. The guide did not say which server to read.

**Fix.** It says to read or copy the primary. `pause` cannot see which server its command reads, and an asynchronous standby is not known to it at all.

**Test.** None is new, since no program changed. The tests of the guide's recipes dump the primary.
