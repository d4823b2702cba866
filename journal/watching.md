# Spans and metrics for clients and services

**Problem.** A new user's traces had no span of Keelwright's, and their services no metric. `Trace` had hooks, but each user had to turn those into both, and none told a decline from a fault.

**One ending for all.** `watch.Ending` is what the acceptors were already told of a try. Spans, metrics and the console all take their result from it, so they cannot disagree about what is a fault.

| question | chosen | the other options |
| --- | --- | --- |
| Which tracer? | That of the span in the caller's context. A service has only a remote span, so it takes an option. | The global provider needs no option, but every program would compile in `otel`, `logr` and the metrics API. |
| Spans outside a trace? | None. | At 30,000 a second, root spans would swamp a collector. |
| When does counting begin? | When a collector is made, so it works with `OpenDB` and needs no option. | Counters that are always on put shared cache lines on the commit path. |
| How does the agent export? | OTLP's JSON, in 90 lines, beside OpenTelemetry's own batching. | `otlptracehttp` was tried. It added 16 modules and 4.8 MB with gRPC to the acceptors' program, and `go mod tidy` failed on `genproto`, which Pebble's graph has in its old form. |

The agent's output was read once with the Collector's own decoder (`pdata` 1.71), which found all four spans. It has not been sent to a running collector. It sets no headers and repeats nothing, so it suits a collector nearby.

**The cost when unused.** `BenchmarkStyles` has a client and five services in one process. Three runs of 15,000 transactions each, in turn with `6240f1a8`, on shared cores:

| allocations for one transaction | before | after |
| --- | --: | --: |
| `Commit` | 21 | 21 |
| `Exec` | 148 | 148 |
| `Run`, with five steps | 138 or 139 | 138 |

The times varied threefold between runs of one build, and show nothing. A span outside a trace takes 28 ns and no allocation (`BenchmarkASpanOutsideATrace`), and a `Commit` has three.

**The console's rates.** It showed one second's sample, and so mostly 0 on a quiet cluster. It now shows ten seconds. Only a client knows that a try was the last, so clients add two counts to their reports.
Those of `3970b333` do not, and their failures show only as failed tries.
