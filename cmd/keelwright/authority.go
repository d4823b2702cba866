package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/ops/credentials"
	"github.com/keelwright/keelwright/internal/pki"
)

// authorityFlag is for a command that has its RunE already.
func authorityFlag(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "authority", devFolder.Authority(), "the cluster's authority `FILE`")
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := run(cmd, args)
		if unread, ok := errors.AsType[*os.PathError](err); ok && unread.Path == *path {
			return fmt.Errorf("%w\nGive the authority.toml that `keelwright init` made with --authority", err)
		}
		return err
	}
}

// caFlags name the user's own CA.
type caFlags struct{ cert, key string }

func (f *caFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.cert, "ca-cert", "", "a PEM `FILE` with your own CA's certificate, then any of its issuers; by default a CA is generated")
	cmd.Flags().StringVar(&f.key, "ca-key", "", "a PEM `FILE` with that CA's key")
	cmd.MarkFlagsRequiredTogether("ca-cert", "ca-key")
}

// load returns nil if the flags were not given.
func (f *caFlags) load() (*pki.CA, error) {
	if f.cert == "" {
		return nil, nil
	}
	chain, chainErr := os.ReadFile(f.cert)
	key, keyErr := os.ReadFile(f.key)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return nil, err
	}
	return pki.ImportCA(chain, key)
}

// lifetimeFlag adds --valid-for, which is also a flag of init. It bounds the use of a key whose theft nobody has noticed, and costs
// a commit nothing. It is off because expiry goes by each machine's wall clock, and a service that is shut out keeps its locks,
// while revoking needs no clock. Turn it on once rotation is automatic and monitored. See journal/operator-defaults.md.
func lifetimeFlag(cmd *cobra.Command, validFor *time.Duration) {
	cmd.Flags().DurationVar(validFor, "valid-for", 0, "how long the credential lasts, such as 2160h; by default as the authority's valid_for says")
}

// trustFlags are those of the commands that use the authority to speak to the acceptors.
type trustFlags struct {
	credentials.Operator
	asJSON bool
}

func (f *trustFlags) register(cmd *cobra.Command) {
	authorityFlag(cmd, &f.Authority)
	timeoutFlag(cmd, &f.Timeout)
	jsonFlag(cmd, &f.asJSON)
}

func describePublication(p credentials.Publication) string {
	said := fmt.Sprintf("Trust list %d is saved by acceptors %s.", p.Version, list(p.Saved))
	if len(p.Behind) > 0 {
		said += fmt.Sprintf(" The rest (%s) will be told by the first peer that they meet.", list(p.Behind))
	}
	return said
}
