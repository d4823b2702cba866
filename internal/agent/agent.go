// Package agent is the sidecar that joins a process in any language to a cluster. It has two
// independent halves: [ServeAPI] takes the process's transactions, and a [Store] passes the
// cluster's calls on to it. docs/agent.md is the contract of both.
package agent

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
)

// Config describes an agent. It has each half whose profile is given.
type Config struct {
	Client              string // a client's profile
	Listen              string // the API's address; see [Listen]
	Cert, Key, ClientCA string // all or none; see [MutualTLS]

	Service string // a service's profile
	URL     string // the service's address; see [NewService]
}

// Run runs an agent until ctx ends or either half fails.
func Run(ctx context.Context, cfg Config, logger *slog.Logger) error {
	halves, ctx := errgroup.WithContext(ctx)
	if cfg.Client != "" {
		halves.Go(func() error { return offerAPI(ctx, cfg, logger) })
	}
	if cfg.Service != "" {
		halves.Go(func() error { return participate(ctx, cfg, logger) })
	}
	return halves.Wait()
}

func offerAPI(ctx context.Context, cfg Config, logger *slog.Logger) (err error) {
	var mutual *tls.Config
	if cfg.Cert != "" {
		if mutual, err = MutualTLS(cfg.Cert, cfg.Key, cfg.ClientCA); err != nil {
			return err
		}
	}
	ln, err := Listen(cfg.Listen, mutual)
	if err != nil {
		return err
	}
	defer ln.Close()
	logger.Info("connecting to the cluster; calls to the API wait until then")
	client, err := keelwright.Dial(ctx, cfg.Client, keelwright.WithLogger(logger))
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	defer client.Close()
	logger.Info("serving the API", "address", ln.Addr().String())
	return ServeAPI(ctx, ln, client, logger)
}

func participate(ctx context.Context, cfg Config, logger *slog.Logger) error {
	store, err := NewStore(cfg.URL)
	if err != nil {
		return err
	}
	ready := func() { logger.Info("taking part in transactions", "url", cfg.URL) }
	return keelwright.Serve(ctx, cfg.Service, store, keelwright.WithLogger(logger), keelwright.WithTrace(keelwright.Trace{Ready: ready}))
}
