package system

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/word"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/server"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// product is Keelwright itself: the real server and the public SDK.
type product struct{ logger *slog.Logger }

func (product) Found(c scenario.Cluster, nodes []Node) error {
	return issueProfiles(c, nodes, func(p *config.Profile) error { return server.Format(vfs.Default, p) })
}

// issueProfiles founds a cluster, and has each acceptor's directory formatted.
func issueProfiles(c scenario.Cluster, nodes []Node, format func(*config.Profile) error) error {
	var addresses, issued []string
	for _, n := range nodes {
		if n.Kind == scenario.Acceptor && !n.Spare && n.Group == 0 {
			addresses = append(addresses, n.Address.String())
		}
		if n.Replica == 0 {
			issued = append(issued, serviceNames(n)...)
		}
	}
	authority, err := config.NewAuthority(addresses)
	if err != nil {
		return err
	}
	operator, err := authority.Admin("operator")
	if err == nil {
		err = operator.Save(OperatorOf(nodes).Profile())
	}
	if err != nil {
		return err
	}
	var holders []Node
	for _, n := range nodes {
		holders = append(holders, n.Endpoints(c)...)
		if n.Name == scenario.ClientName(0) && slices.ContainsFunc(nodes, func(n Node) bool { return n.Shard }) {
			holders = append(holders, MoverOf(n))
		}
	}
	for _, n := range holders {
		// Nobody is told of a younger group. Clients and services know only of the first.
		if err := authority.SetAcceptors(acceptorsOf(nodes, n.Group)); err != nil {
			return err
		}
		var profile *config.Profile
		switch {
		case n.Spare:
			if profile, err = authority.Spare(protocol.GroupID(n.Group), placeOf(n, nodes)); err == nil {
				profile.Server.Dir = n.Dir
			}
		case n.Kind == scenario.Acceptor:
			settings := config.ServerSettings{Dir: n.Dir, Retention: c.Retention.Duration, SpareAfter: c.SpareAfter.Duration, Services: issued}
			if profile, err = authority.Acceptor(acceptorID(n), settings); err == nil {
				err = format(profile)
			}
		case n.Kind == scenario.Service:
			profile, err = authority.Service(serviceNames(n)...)
		default:
			profile, err = authority.Client(n.Name)
		}
		if err == nil {
			err = profile.Save(n.Profile())
		}
		if err != nil {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
	}
	return nil
}

// MoverOf returns the client by which a client's process moves slots.
func MoverOf(n Node) Node {
	n.Name = shard.Mover
	return n
}

func serviceNames(n Node) (names []string) {
	for _, s := range n.Services {
		names = append(names, scenario.ServiceName(s))
	}
	return names
}

func (p product) Accept(ctx context.Context, n Node, opts AcceptOptions) error {
	profile, err := config.Load(n.Profile())
	if err != nil {
		return err
	}
	options := server.Options{FS: opts.FS, Logger: p.logger, Ready: opts.Ready, Standby: opts.Ready, OnBallot: func(id [protocol.IDBytes]byte) { opts.Ballot(id) }}
	err = server.Run(ctx, profile, options)
	if !opts.LostDisk || !errors.Is(err, server.ErrNotFormatted) {
		return err
	}
	p.logger.Info("rejoining, as an operator would", "after", err)
	for err = server.Rejoin(opts.FS, profile); errors.Is(err, syscall.ENOSPC); err = server.Rejoin(opts.FS, profile) {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(50 * time.Millisecond):
		}
	}
	if err != nil {
		return fmt.Errorf("rejoining: %w", err)
	}
	return server.Run(ctx, profile, options)
}

// EnvDiskLosses tells a service how many losses of its store the lab has accepted.
const EnvDiskLosses = "KEELWRIGHT_LAB_DISK_LOSSES"

func (p product) Serve(ctx context.Context, n Node, store keelwright.Store, trace keelwright.Trace) error {
	shardedSince := uint64(0)
	if n.Shard {
		shardedSince = 1
	}
	losses, _ := strconv.ParseUint(os.Getenv(EnvDiskLosses), 10, 64)
	if losses > 0 { // so that the run shows what the loss does to keys too
		for _, service := range serviceNames(n) {
			word.FreeKeys(store, service)
		}
	}
	return keelwright.Serve(ctx, n.Profile(), store, word.For(n.Profile(), store, losses), keelwright.WithLogger(p.logger), keelwright.WithTrace(trace), keelwright.WithShards(shardedSince),
		keelwright.WithSharedKeys()) // the clients retry each other's bookings
}

func (p product) Dial(ctx context.Context, n Node, trace keelwright.Trace) (Client, error) {
	client, err := keelwright.Dial(ctx, n.Profile(), keelwright.WithLogger(p.logger), keelwright.WithTrace(trace))
	if err != nil {
		return nil, err
	}
	return client, nil
}
