package main

import (
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/agent"
	"github.com/keelwright/keelwright/internal/agent/stream"
)

// postgresVariable keeps a database's password off the command line.
const postgresVariable = "KEELWRIGHT_POSTGRES"

func agentCommand() *cobra.Command {
	var (
		cfg  agent.Config
		logs logFlags
	)
	cmd := &cobra.Command{
		Use:   "agent",
		Short: "Run a sidecar through which a process submits transactions, or takes part in them",
		Long: `Speak the cluster's protocol for a process in any language, until SIGTERM or Ctrl-C.

With --socket, serve the process's Keelwright library. Given --client, it can submit
transactions. Given --service and --postgres, it can take part in them, and the agent keeps all the
records in its database. See docs/guides/libraries.md.

A process with no library can use HTTP. With --client and --listen, the agent
offers an API as gRPC and as JSON. With --service and --url, it calls the endpoints of a service
that keeps its own records, in any store. See docs/guides/agent-http.md.

Whoever can connect acts with the agent's profiles. It keeps nothing on its own disk, and may be
killed at any time.`,
		Example: `  keelwright agent --socket /run/keelwright.sock --client client.toml
  keelwright agent --socket /run/keelwright.sock --service yard.toml --postgres postgres://yard@db/yard
  keelwright agent --client client.toml --listen unix:/run/keelwright-api.sock
  keelwright agent --service yard.toml --url unix:/run/yard.sock`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cfg.Service != "" && cfg.URL == "" && cfg.Postgres == "" {
				cfg.Postgres = os.Getenv(postgresVariable)
			}
			if mistake := mistakeIn(cfg); mistake != "" {
				return errors.New(mistake + " (see `keelwright agent --help`)")
			}
			if cfg.Socket != "" {
				stream.LimitThreads()
			}
			return agent.Run(cmd.Context(), cfg, logs.logger(cmd))
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&cfg.Client, "client", "", "a client's profile `FILE`")
	flags.StringVar(&cfg.Service, "service", "", "a service's profile `FILE`")
	flags.StringVar(&cfg.Socket, "socket", "", "the `PATH` of the Unix socket at which libraries connect")
	flags.StringVar(&cfg.Postgres, "postgres", "", "the service's database, as a connection `STRING` (default $"+postgresVariable+")")
	flags.StringVar(&cfg.PasswordCommand, "password-command", "",
		"a `PROGRAM` that prints the database's password, and is run for each new connection")
	flags.IntVar(&cfg.Connections, "connections", 32, "the size of the pool of connections for open transactions")
	flags.StringVar(&cfg.Listen, "listen", "", "the HTTP API's `ADDRESS`: unix:PATH, or host:port with the TLS flags")
	flags.StringVar(&cfg.Cert, "tls-cert", "", "the API's certificate, a PEM `FILE`")
	flags.StringVar(&cfg.Key, "tls-key", "", "that certificate's key, a PEM `FILE`")
	flags.StringVar(&cfg.ClientCA, "tls-client-ca", "", "the CA whose certificates may call the API, a PEM `FILE`")
	flags.StringVar(&cfg.URL, "url", "", "the `ADDRESS` of a service that keeps its own records: unix:PATH")
	flags.DurationVar(&cfg.KeyRetention, "key-retention", 0, "how long idempotency keys and results are kept (default a day)")
	flags.Func("shard-hosts", "where joined calls find a service's shards, as `SERVICE=HOST:PORT,...`; the last stands for any more, and {shard} for a number", cfg.ShardHosts.Set)
	flags.BoolVar(&cfg.SharedKeys, "shared-keys", false, "give a result, by its idempotency key or its id, to any client, and not only to the one that committed it")
	// See agent.Config.Metrics for what this gains, why it is off, and when to turn it on.
	flags.StringVar(&cfg.Metrics, "metrics", "", "the `HOST:PORT` at which Prometheus reads its metrics")
	// And likewise agent.Config.Traces.
	flags.StringVar(&cfg.Traces, "traces", "", "the `URL` of an OpenTelemetry collector, to which spans are sent by OTLP over HTTP")
	logs.register(cmd)
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key", "tls-client-ca")
	cmd.MarkFlagsMutuallyExclusive("postgres", "url")
	return cmd
}

func mistakeIn(cfg agent.Config) string {
	switch {
	case cfg.Client == "" && cfg.Service == "":
		return "give a profile with --client, --service or both"
	case (cfg.Service != "") != (cfg.Postgres != "" || cfg.URL != ""):
		return "--service goes with either --postgres or --url"
	case cfg.Postgres != "" && cfg.Socket == "":
		return "--postgres needs --socket, at which the service's library connects"
	case cfg.PasswordCommand != "" && cfg.Postgres == "":
		return "--password-command is for --postgres"
	case cfg.URL != "" && !strings.HasPrefix(cfg.URL, "unix:"):
		return "any process that can reach a service's port could commit or abort its parts: have it listen on a Unix socket, and give --url unix:PATH"
	case cfg.Client != "" && cfg.Socket == "" && cfg.Listen == "":
		return "--client needs --socket PATH for a library, or --listen unix:PATH for the HTTP API"
	case cfg.Listen != "" && cfg.Client == "":
		return "--listen needs --client"
	case cfg.Cert != "" && cfg.Listen == "":
		return "the TLS flags are for --listen"
	case cfg.Connections < 2:
		return "--connections must be at least 2"
	}
	return ""
}
