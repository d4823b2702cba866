// Package netns holds one test. It runs the very `keelwright serve` that users run, with each
// acceptor in a network namespace of its own, while the kernel drops 5% of the packets and cuts
// off one acceptor after another. Every other fault test reaches the network through a seam in
// the code; this one shows that the results do not depend on that seam.
//
// It needs Linux, iproute2, nftables, and either root or unprivileged user namespaces. All of
// its network is inside a namespace that it makes for itself, and goes when it ends.
package netns
