# guard-6001. The agent called a service's socket that anybody could write to

**Fixed.** A reading of the documents' warnings found it.

**Cause.** Whoever can connect to the socket of a service that keeps its own records can commit or abort its parts. Only a sentence in the guide said so.

**Fix.** The agent looks at the socket's mode before each new connection, and refuses one that lets other users write. It logs the remedy, and carries on once that is mended. `keelwright conform` refuses it too. Windows has no such mode.

**Test.** `TestAServiceWhoseSocketIsOpenToEverybodyIsNotCalled`.

**Cost.** One `stat` for each connection.
