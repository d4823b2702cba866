# old-23. A gRPC call was reported as escaped though every server had Keelwright

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** One run of `joined-grpc` (seed 327361791), on an overloaded machine, gave `ErrEscaped`. The first call's reply was too large, and came without its trailer. [The record](../features-together.md) lacks the reply that counted as a server's.

**Test.** None yet.
