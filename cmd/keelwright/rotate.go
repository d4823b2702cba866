package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/ops/provision"
)

func rotateCommand() *cobra.Command {
	var (
		authorityPath string
		validFor      time.Duration
		asJSON        bool
	)
	cmd := &cobra.Command{
		Use:   "rotate PROFILE...",
		Short: "Give profiles new keys, which running processes pick up",
		Long: `Rewrite each profile with a new key and certificate for the same holder.

Put the file where its process reads it. An acceptor, a service or a client notices within a
second, with no restart, and its sessions are renewed one by one. The old credential stays
good until it expires or "keelwright revoke --replaced" is run.`,
		Example: `  keelwright rotate prod/services/yard.toml --authority prod/authority.toml
  keelwright rotate prod/acceptor-*/acceptor.toml --authority prod/authority.toml --valid-for 2160h`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return errors.New("name the profiles to rotate (see `keelwright rotate --help`)")
			}
			rotations, err := provision.Rotate(cmd.Context(), authorityPath, args, validFor)
			if err != nil {
				return err
			}
			for _, path := range args {
				if !slices.ContainsFunc(rotations, func(r provision.Rotation) bool { return filepath.Clean(r.Profile) == filepath.Clean(path) }) {
					fmt.Fprintf(cmd.ErrOrStderr(), "Passed over %s: %v.\n", path, config.ErrLeft)
				}
			}
			if asJSON {
				return printJSON(cmd.OutOrStdout(), rotations)
			}
			for _, r := range rotations {
				fmt.Fprintf(cmd.OutOrStdout(), "Rotated %s: %s now has the key %s.\n", r.Profile, r.New.Holder, r.New.Key)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "\nOnce the files are in place:\n\n  keelwright revoke --replaced --authority %s\n", authorityPath)
			return nil
		},
	}
	authorityFlag(cmd, &authorityPath)
	lifetimeFlag(cmd, &validFor)
	jsonFlag(cmd, &asJSON)
	return cmd
}
