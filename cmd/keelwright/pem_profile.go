package main

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
)

func pemProfileCommand() *cobra.Command {
	var (
		authorityPath, out string
		files              config.PEMFiles
		asJSON             bool
	)
	cmd := &cobra.Command{
		Use:   "pem-profile PROFILE",
		Short: "Make a profile that has no key, and reads its credential from PEM files",
		Long: `Copy a profile without its key and certificate. The copy names three PEM files that an external
issuer keeps up to date, and a running process reloads them within a second of a change. A
relative path starts at the folder of the copy.

It prints the URI that the certificate needs. The role comes from that alone, so one copy will do
for every client, service and admin. An acceptor needs a copy of its own profile.`,
		Example: `  keelwright pem-profile prod/acceptor-0/acceptor.toml --out pem/acceptor-0.toml --authority prod/authority.toml
  keelwright pem-profile prod/services/yard.toml --out yard.toml --authority prod/authority.toml \
      --cert-file /run/spiffe/svid.pem --key-file /run/spiffe/svid_key.pem --bundle-file /run/spiffe/svid_bundle.pem`,
		Args: oneArgument("the profile to copy"),
		RunE: func(cmd *cobra.Command, args []string) error {
			a, err := config.LoadAuthority(authorityPath)
			if err != nil {
				return err
			}
			p, err := a.WithPEM(args[0], files)
			if err != nil {
				return err
			}
			if p.Identity.Role == pki.RoleService && len(p.Identity.Services) > 1 {
				return fmt.Errorf("%s names %w", args[0], pki.ErrSeveralNames)
			}
			if err := p.Save(out); errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%s exists, and is never overwritten: choose another file with --out", out)
			} else if err != nil {
				return err
			}
			uri := p.Identity.SPIFFEID(a.Issuer().TrustDomain, a.Cluster)
			if asJSON {
				return printJSON(cmd.OutOrStdout(), map[string]string{"profile": out, "uri": uri})
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s. For %s, the certificate in %s needs this URI and no other:\n\n  %s\n", out, p.Identity.Holder(), files.Certificate, uri)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVarP(&out, "out", "o", "", "the `FILE` to write")
	flags.StringVar(&files.Certificate, "cert-file", "tls.crt", "the `FILE` that will hold the certificate, then its intermediates")
	flags.StringVar(&files.Key, "key-file", "tls.key", "the `FILE` that will hold its key")
	flags.StringVar(&files.Bundle, "bundle-file", "ca.crt", "the `FILE` that will hold the root CAs")
	require(cmd, "out")
	authorityFlag(cmd, &authorityPath)
	jsonFlag(cmd, &asJSON)
	return cmd
}
