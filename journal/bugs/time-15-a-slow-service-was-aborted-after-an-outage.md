# time-15. A slow service's transactions were aborted for seconds after an outage

**How it showed.** The network failed for a second, or a majority restarted. For some seven seconds after all was well again, many transactions of a service that takes two seconds were aborted.

**Cause.** time-5's fix brings the vote deadline forward by the worst recent lag. A phase that had waited out the outage was taken for a sign of slow disks.

**Fix.** A phase during which the acceptor lacked a majority does not count for that (`noteLag`, in `acceptor/lag.go`).

**Test.** `TestASlowServiceCommitsAgainAsSoonAsAnOutageEnds` (`verify/sim`).

**Cost.** None seen. A stall of the disks, or of the coordinator itself, still counts.
