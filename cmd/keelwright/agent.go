package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/agent"
)

func agentCommand() *cobra.Command {
	var (
		cfg  agent.Config
		logs logFlags
	)
	cmd := &cobra.Command{
		Use:   "agent",
		Short: "Run a sidecar through which a process submits transactions, or takes part in them",
		Long: `Speak the cluster's protocol for a process in any language, until SIGTERM or Ctrl-C.

With --client, offer it an API to begin, submit and look up transactions, as gRPC and as HTTP
with JSON. Whoever can connect acts as that client, so the agent listens beyond loopback only
with TLS client authentication.

With --service and --url, make it a participant, by calling its /prepare, /commit, /abort,
/recover, /held and /forget. "keelwright conform" tests those.

One agent can do both. It keeps nothing on disk, and may be killed at any time. See docs/agent.md.`,
		Example: `  keelwright agent --client keelwright-dev/client.toml
  keelwright agent --client client.toml --listen unix:/run/keelwright.sock
  keelwright agent --service keelwright-dev/services/yard.toml --url http://127.0.0.1:8080/keelwright`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cfg.Client == "" && cfg.Service == "" {
				return errors.New("give a profile with --client, --service or both (see `keelwright agent --help`)")
			}
			return agent.Run(cmd.Context(), cfg, logs.logger(cmd))
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&cfg.Client, "client", "", "a client's profile `FILE`")
	flags.StringVar(&cfg.Listen, "listen", "127.0.0.1:7420", "the API's `ADDRESS`: host:port or unix:PATH")
	flags.StringVar(&cfg.Cert, "tls-cert", "", "the API's certificate, a PEM `FILE`")
	flags.StringVar(&cfg.Key, "tls-key", "", "that certificate's key, a PEM `FILE`")
	flags.StringVar(&cfg.ClientCA, "tls-client-ca", "", "the CA whose certificates may call the API, a PEM `FILE`")
	flags.StringVar(&cfg.Service, "service", "", "a service's profile `FILE`")
	flags.StringVar(&cfg.URL, "url", "", "the service's `ADDRESS`: an http:// URL on loopback, or unix:PATH")
	logs.register(cmd)
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key", "tls-client-ca")
	cmd.MarkFlagsRequiredTogether("service", "url")
	return cmd
}
