# Ten modules, so that a user requires only what they import

## The problem

The root `go.mod` required 65 modules. A program that imported only the SDK compiled five of them, but had 74 in its module graph,
with a browser driver, etcd, a plotting library, both SQL drivers and gRPC. Each is a line in a vulnerability scan, and a least
version that the program must accept. Go makes no exception for what only a module's tests need.

## What was chosen

There is one module for each large dependency that only some users want: pgx, the MySQL driver, gRPC, and the brokers' clients. There is one
for the evidence, and one for the examples. Three more follow from those. A module is a directory tree, so `internal/agent`, which needs pgx,
cannot stay in the root. Nor can `cmd/keelwright`, which imports it, or `cmd/keelwright-lab`, which imports `verify`.

These figures are from a scratch module that imports only the root package, after `go mod tidy`.

| | before | after |
| --- | --- | --- |
| modules in its graph (`go list -m all`) | 74 | 47 |
| modules in its own `go.mod` | 6 | 6 |
| modules in Keelwright's root `go.mod` | 65 | 38 |

- The reservation store moved to `store/postgres/reserve`, which saves a module.
- `localdb` imported both drivers, so each store's tests required the other's. Its caller now imports the driver.
- The tests of the middleware, the outbox and the brokers use real databases, so they moved to `verify/e2e`.
- [A test](../verify/modules_test.go) says which module may require what. `scripts/test` checks that each is tidy, and builds without `go.work`.

## The options that were only argued

- **Taking Pebble out of the root.** Most of the remaining 38 are Pebble and what it requires. The embedded store, `keelwrighttest` and the server would
  each need a module, and the SDK's own tests and examples would have to leave its directory. Any user who tests with `keelwrighttest` would get Pebble back.
  One cost remains: a user who imports either package also sees what Pebble's dependencies name, including an old gRPC, although none of that is compiled.
- **One module for both commands.** That saves one, but the product would require `verify`.
- **A second `go.mod` for tests,** as in nats.go. It does nothing for the drivers, which the stores themselves import.

## What went wrong

Each module built alone, and the workspace did not. Pebble's error library names a version of `genproto` from before that was split, and in
a workspace it made gRPC's imports ambiguous. `verify/go.mod` excludes that version.

## Installing from a git URL

The modules require each other at `v0.0.0`, through `replace` lines. `go get` ignores those, and then finds no such version, and `go install` refuses a module that has any.

| option | result |
| --- | --- |
| Require an earlier commit on the branch | Argued only. The modules share internal packages, so each change there would need a second commit, or `go install` would mix two builds. |
| Require the last release on the branch, and rely on `go.work` | Argued only. `go mod tidy` ignores the workspace, so it would fail until a release is public, and after any new package. |
| **Tag a child of the commit, without the `replace` lines** | Chosen. `scripts/tag` writes it without touching the branch. A branch's head still cannot be installed. |

The test commits the tree to a local repository, tags it, builds a program against each public module, installs the command and follows the tutorial. It takes about 260 s of CPU with an empty build cache.
It has a module cache of its own, since Go would remember a made-up version for ever. `scripts/check-release` runs it with the archive's program.

**Commits.** The modules are in `1738c2c`.
