# time-10. Handshakes left by dead processes shut their host out

**How it showed.** After 64 processes at one address were killed while connecting, the next took 5.06 s to connect. 512 at different addresses did that to everybody.

**Cause.** The listener kept each unfinished handshake for 5 s, and counted it against its bounds.

**Fix.** A full listener takes the place of one whose dialer has been silent for a second (`makeRoom`, in `transport/listener.go`).

**Tests.** `TestHandshakesThatDeadProcessesLeftDoNotShutOutTheirMachine` and `TestHandshakesThatDeadMachinesLeftDoNotShutOutAnother` (`internal/transport`).

**Cost.** A dialer that stalls for a second at a full listener has to begin again.
