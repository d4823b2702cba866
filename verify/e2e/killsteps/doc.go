// Package killsteps holds one test: it kills the coordinator, the client or both after each step
// of the protocol, and requires every lock to be released within five seconds.
//
// Three acceptors, three participants and a client run as real processes, with real sockets and
// disks. A race against a timer would hit a given step only now and then, so each process holds
// back the transaction's messages as they arrive, and the test lets them in one at a time. Before
// it kills, it checks the stores and the acceptors' log files to see that the step is the one named.
package killsteps
