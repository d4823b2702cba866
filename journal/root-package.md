# The root package holds only the API

## The problem

About 2,100 of the root's 3,400 lines were the engine. The rest of it was in `internal/sdk`, which could not import the root. So `Store` was declared twice with four adapters, four function variables were set by `init`, and there were two retry loops.

## The choices

| question | options | choice |
| --- | --- | --- |
| How are shared types published? | Alias them, or declare them twice. | Aliases of `internal/api`. Go's documentation does not show an alias's fields, so the root's comment lists them, and links a store's contract. |
| And `Client`, `Service`, `Transaction`, `Scope` and `Call`? | Aliases, structs that wrap, or defined types. | Defined types, with a method of one line for each public one. An alias would hide `Commit` from the documentation and publish the engine's methods. A wrapper would allocate, and would need the hooks again, where a defined type needs only a conversion. |
| Where does a scope live? | With the client, or alone. | In `internal/scope`, since handlers make calls too. It knows its client and its call by interfaces. |
| How much of a shard leaves the service? | All that was named for shards, or its own state. | Its own state, behind an interface of eight methods. The lists of shards and the claims of keys are made in a prepare, and stay. |
| What remains of the second loop? | | One try of a plain `Commit`, which needs no scope. |
| And of seven context values? | | One struct has five. The check of a handler's uses and a request's body are parameters. |

Three small files changed too much in their move for git to follow at its default threshold: `client.go`, `serve.go` and `outside.go`, whose comments stayed in the root.
