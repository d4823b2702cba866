# Metrics, traces and the console

**Problem.** An operator must see what is stuck and on whom, and `peak` may not pay more than 5% for it.

**Counting.** Prometheus's instruments are atomic, and the protocol is pure and runs in turns. So the protocol keeps
plain integers (`measure.go`), and a collector copies them out in one turn of `Status`. That also makes the metrics,
`keelwright status` and the console one source. Instruments in the protocol were not tried.

| `go test ./internal/protocol/... -run - -bench 'Measures\|Status'`, three runs on shared cores | |
| --- | --- |
| all that is counted for one commit of eight services | 41 to 49 ns, no allocation |
| the turn that a scrape takes, with 400 services and 1,000 transactions in flight | 0.25 to 0.31 ms |

Counting cannot be switched off, so every run of the lab includes it. So `79127a8`, which added it, was run against its parent: three
runs of 5 s each, in turn, on [an idle 32-core machine](comparisons.md), with nothing scraping.

| case | version | p50 | p99 | acceptor CPU, µs | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| peak | no-metrics | 8.48, 7.54, 6.21 | 24.7, 51.6, 40 | 120, 116, 112 | 488, 458, 437 |
| peak | metrics | 8.73, 7.34, 6.23 | 23.5, 66.4, 24.5 | 123, 116, 112 | 497, 461, 436 |

CPU and the median (in ms) differ by 3% at most, inside the bound. The p99 varies too much between runs to show 5% either way.

A label's values come from certificates, never from a client. Even so a cluster may have hundreds of services, so 128
are named, by first sight. Naming the slowest would move a service between series, and break `rate()`.

**A plain port.** The admin port demands a client certificate. A kubelet has none, and a scraper that held an admin's
could retire a group. So `--metrics` opens a second port that only reads, is off unless asked for, and takes at most ten
turns a second however hard it is asked. `/healthz` ignores a lost majority: a restart would not bring it back, and
would turn the survivor into a restarted disk, which the quorum rule trusts less.

**Aborting.** `keelwright abort` has no message of its own between acceptors. It brings the vote deadline forward, and
then looks the transaction up as any client would, so there is no second way to decide. `testdata/operator.txt` shows it
finding a commit.

**Traces.** A span is announced by a bit in the tag of a Submit or a Prepare, so without one the bytes are as before. It
is outside the id's digest, so that a transaction can be submitted again from another trace.

**The console** runs beside the operator, not in an acceptor. It is wanted most when acceptors are down, and a browser
would need a client certificate to talk to one. It only reads, so a hostile page has nothing to forge, and the token and
the check of `Host` keep it from reading. Its picture comes from its test:
`go test ./cmd/keelwright -run Console -pictures /tmp`.

**Kubernetes.** `init` formats a directory that claims never to have voted. A pod that unpacked one from a Secret
whenever its volume was empty would make that claim again after a lost volume. So pods always `rejoin`, and a test shows
that three which have all rejoined decide, and remember across a restart.

**Commits.** The metrics are in `79127a8`, traces in `d107924`, and the console in `f8af2d1`. The other options were only argued.
