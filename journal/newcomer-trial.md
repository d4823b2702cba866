# A first reading, from a fresh clone

A reader who had not seen Keelwright tried it at `6c42895`, with only a clone and empty Go caches, on a busy 32-core machine. No answer was wrong.

## What was tried

| task | result |
| --- | --- |
| the README's demo | It passed, in 64 s with the downloads and the build. |
| the tutorial's commands, as written | Every output matched. They took 54 s, of which 33 were the build. |
| `scripts/test --short` | It **failed** after 46 s, because `go.work` did not list `deploy/helm/validate`. |
| explain why an old disk is safe, and find the code | [The page](../docs/concepts/old-disks.md) was enough for the argument, and led to `quorum.go`. Finding who counts the answers took a search. |
| find the retransmission timer | It is the first row of CONTRIBUTING's table. |
| say of six random files of the core whether a mistake could give a wrong answer | Five say so, or are the rule, in their first lines. `retention/expiry.go` needed its package's comment. |
| a Python service and a Go service in one booking, both outside the repository | It committed at the first try. A decline by the Go service left the Python one's row unchanged. |
| about forty bad inputs, to the SDK, the agent and the command | Most errors said what was wrong and what to do. The rest are below. |

The Python library was installed with no package index, against Debian's psycopg. Java and TypeScript were not tried.

## What confused, and was fixed

- A failure of `scripts/test --short` came with 6,500 lines that passing tests had logged. It now prints only the failed packages, and a summary.
- `Serve` with a nil store logged two panics, and said that the store "could not sync". It now returns `ErrInvalid`.
- `Step` outside `Run` said "the context is not that of a function that Run is running". A client's profile given to `status` got "client has the client role".
- The Python and TypeScript guides had placeholders for the profiles, and did not say where the `keelwright` program comes from. `keelwright dev` spoke only of Go.
- Python's `serve` seemed to hang when there was no agent. The guide now says that it waits for 30 s.
- The comment on `UnknownError` said to look its id up, though the id can be zero. A lookup of that waits until its context ends.
- `quorum.go` named a package `spec` that no longer exists, and used *series* without saying what one is.
- The core's `doc.go` said that the network must not duplicate, and the guarantees say that it may. The first meant the link.
- The acceptor's `doc.go` used *part* for its own components. *Minting* and *settled* were in no glossary.

## What was left

- A misspelt service in `Key` gives `ErrUnknown` and "try again with the same key". That is [deliberate](../docs/guides/steps.md#idempotency-keys), and the error does name the service.
- `Commit` on a closed client says "may have committed", though it has sent nothing. That is safe, but more cautious than it need be.
- A lookup of the zero id still waits. `ErrInvalid` would read as "nothing happened", which could mislead a caller whose key is in doubt.
- A handler that fails in a step is reported as "prepare failed", though nothing was being prepared.

## Again, at `e1cd6f65`

This time it was a fresh clone with empty Go caches, on two busy cores. Everything worked as written.

| task | result |
| --- | --- |
| the README's demo | It passed, in 133 s with the downloads and the build. |
| `scripts/test --short` | It passed, in 207 s. |
| the tutorial's commands | Every output matched, in 26 s. |
| [the booking example](../examples/booking/README.md), by hand | Every answer was as its comment says. That was on PostgreSQL 15 and MariaDB 10.11, as users who had rights only on their own databases. |
| that example's tests | They passed, in 80 s. |
