# open-3. In MariaDB, a `KILL` that is counted early could end a wait for the standby unseen

**Open.** It is known from [reasoning](../sql-failover.md#when-success-does-not-mean-that-the-standby-has-it) alone.

**Cause.** MariaDB reports success for a write whose wait for the standby was killed, and the store detects that by the server's count of `KILL` statements. One that is counted before an inspection, and takes effect during its write, is missed. A failover could then lose a vote or a commit.

No fix has been tried. No test shows it, since that needs the server to stall inside a `KILL`.
