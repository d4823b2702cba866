# join-19. A client's share counted its works, but not their calls

**How it showed.** Found by reading. Each of a client's 32,768 works could have 256 calls waiting behind a slow one, each with a goroutine and up to 64 KiB.

**Cause.** `Table.Enter` counted only works.

**Fix.** A client's account also counts calls, up to 65,536, and their bytes, up to the 64 MiB of guard-1.

**Tests.** `TestCallsThatWaitCountAgainstTheirClientsShare` (`internal/steps`).

**Cost.** A client with over a thousand of the largest payloads open at one replica is told *busy*.
