# guard-1005. The agent logged the start of a payload when an application was killed

**Fixed.** Found by the outside search of the guards.

**How it showed.** A program was killed while its socket was full. The agent's warning had 24 bytes of its payload, and blamed the library for a malformed line.

**Cause.** The scanner returned the unfinished last line, and the error quoted 80 characters of it.

**Fix.** A last line with no end is dropped, and the error for any other malformed line gives only its length.

**Test.** `TestNoLineOfALibraryReachesTheLog` (`internal/agent/stream`).

**Cost.** None.
