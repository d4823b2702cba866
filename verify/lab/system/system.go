// Package system is the seam between the lab and what it measures: Keelwright, or a baseline
// that gets the same load, stores and faults.
package system

import (
	"context"
	"log/slog"
	"net/netip"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/verify/baselines"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// A System commits transactions across services. Found runs in the lab's own process, and each
// other method in a process of that role, whose network and clock are in the context.
type System interface {
	// Found writes every node's profile, and formats the acceptors' directories.
	Found(c scenario.Cluster, nodes []Node) error
	// Accept runs an acceptor, or what stands in its place, until ctx ends.
	Accept(ctx context.Context, n Node, opts AcceptOptions) error
	// Serve runs a participant over the store until ctx ends.
	Serve(ctx context.Context, n Node, store keelwright.Store, trace keelwright.Trace) error
	// Dial returns a client once the system can serve it.
	Dial(ctx context.Context, n Node, trace keelwright.Trace) (Client, error)
}

// A Client is the part of [keelwright.Client] that the load uses, with the same errors.
type Client interface {
	Commit(ctx context.Context, ops ...keelwright.Op) (keelwright.ID, error)
	Lookup(ctx context.Context, id keelwright.ID) (keelwright.Outcome, error)
	Close() error
}

// AcceptOptions are an acceptor's surroundings.
type AcceptOptions struct {
	FS vfs.FS
	// LostDisk says that an operator would know of harm to the disk, and do what the system's
	// documents prescribe. Without it, a directory that cannot be used is the system's fault.
	LostDisk bool
	Ready    func()              // it can serve
	Ballot   func(keelwright.ID) // it began a ballot above 0
	Beside   func(Program)       // it started another program, whose cost counts as its own
}

// A Program is one that an acceptor runs beside itself, such as etcd.
type Program interface {
	Usage() (cpu time.Duration, residentBytes int64, err error)
	Syncs() (uint64, error)
}

// A Node is a process and its place on the machine.
type Node struct {
	scenario.Process
	Address netip.AddrPort // only an acceptor listens on the port
	Dir     string         // its disk
}

// Profile returns the path of the node's configuration, which no disk fault touches.
func (n Node) Profile() string { return filepath.Join(filepath.Dir(n.Dir), "profiles", n.Name+".toml") }

// Endpoints returns the node as each of its sockets sees it, with a name and so a credential of its own.
func (n Node) Endpoints(c scenario.Cluster) (endpoints []Node) {
	switch {
	case len(n.Clients) > 1:
		for _, client := range n.Clients {
			n.Name = scenario.ClientName(client)
			endpoints = append(endpoints, n)
		}
	case len(n.Services) > 1 && c.OwnSockets:
		for _, service := range n.Services {
			n.Name, n.Services = scenario.ServiceName(service), []int{service}
			endpoints = append(endpoints, n)
		}
	default:
		endpoints = []Node{n}
	}
	return endpoints
}

// For returns the system that a valid scenario asks for, or says why it cannot run it.
func For(s *scenario.Scenario, logger *slog.Logger) (System, error) {
	switch s.Cluster.System {
	case "2pc":
		return classic{twoPhase{logger, baselines.OverUDP, 1}}, nil
	case "2pc-etcd":
		return newOverEtcd(s, logger)
	}
	return product{logger}, nil
}
