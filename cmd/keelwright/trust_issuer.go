package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/internal/pki"
)

func trustIssuerCommand() *cobra.Command {
	var (
		authorityPath, domain, bundlePath string
		remove, asJSON                    bool
	)
	cmd := &cobra.Command{
		Use:   "trust-issuer",
		Short: "Accept certificates from cert-manager, SPIRE or another external issuer",
		Long: `Record an external issuer in the authority, and in the profiles of its folder's services, clients
and admins. Any other profile gets it from "keelwright rotate" or "keelwright pem-profile".

Whoever can have that issuer sign one of this cluster's SPIFFE IDs then has the role that it names,
even an acceptor's. The authority still signs revocations. Run this again when the roots change.`,
		Example: `  keelwright trust-issuer --trust-domain example.com --bundle ca.crt --authority prod/authority.toml
  keelwright trust-issuer --remove --authority prod/authority.toml`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var issuer *pki.Issuer
			if remove != (domain == "") || remove != (bundlePath == "") {
				return errors.New("give either --trust-domain and --bundle, or --remove (see `keelwright trust-issuer --help`)")
			} else if !remove {
				bundle, err := os.ReadFile(bundlePath)
				if err != nil {
					return err
				}
				if issuer, err = pki.NewIssuer(domain, bundle); err != nil {
					return err
				}
			}
			var cluster string
			err := provision.Edit(cmd.Context(), authorityPath, func(a *config.Authority) error {
				cluster = a.Cluster
				a.SetIssuer(issuer)
				return nil
			})
			switch w := cmd.OutOrStdout(); {
			case err != nil:
				return err
			case asJSON:
				return printJSON(w, map[string]string{"cluster": cluster, "trust_domain": domain})
			case remove:
				fmt.Fprintln(w, "New profiles trust no external issuer. A running process trusts it until it is given a new profile.")
			default:
				fmt.Fprintf(w, "Profiles of cluster %s now trust certificates from %s for the trust domain %s, whose URI is\n\n  spiffe://%[3]s/keelwright/%[1]s/ROLE/NAME\n", cluster, bundlePath, domain)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&domain, "trust-domain", "", "the `NAME` that follows spiffe:// in the issuer's certificates")
	cmd.Flags().StringVar(&bundlePath, "bundle", "", "a PEM `FILE` with the issuer's root CAs")
	cmd.Flags().BoolVar(&remove, "remove", false, "trust no external issuer")
	authorityFlag(cmd, &authorityPath)
	jsonFlag(cmd, &asJSON)
	return cmd
}
