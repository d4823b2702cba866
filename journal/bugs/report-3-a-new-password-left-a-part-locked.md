# report-3. After a change of the password, a committed part kept its locks

**Fixed.**

**How it showed.** The password was changed in the server and in the service's password file. Nothing failed until the server closed the connections. A part that had committed was then still held after 20 s, and every further transaction aborted, until a restart.

**Cause.** `Open` parsed its connection string once, and the driver reads the file as it parses.

**Fix.** One hook of the driver's runs between connecting and logging in, for the pools, the watch, the standbys and the application's own pool alike (`store/postgres/internal/hosts/password.go`). It parses the string again, or asks the function of `WithPassword`.
To read the file only after a refusal would have taken a retry at each of a dozen places that connect. The user cannot change, since a prepared transaction belongs to its role.
`mysql.WithPassword` uses its driver's hook in the same way. That driver reads no password file.

**Tests.** `TestAPartIsFinishedAfterThePasswordHasChanged` in all three stores, and `TestThePasswordIsWhatItsProgramPrintsEachTime`. No test runs the agent's flag against a server.

**Cost.** Each new connection parses the string, and reads the files that it names.
