package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/buildinfo"
)

func versionCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Show which build this is",
		Long: `Show this program's version, and the commit and the compiler that it was built from.
The version is "devel" unless it is a release. "keelwright status" shows each acceptor's.`,
		Example: `  keelwright version
  keelwright version --json | jq -r .version`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if asJSON {
				return printJSON(cmd.OutOrStdout(), buildinfo.Current())
			}
			_, err := fmt.Fprintln(cmd.OutOrStdout(), "keelwright", describeBuild())
			return err
		},
	}
	jsonFlag(cmd, &asJSON)
	return cmd
}

func describeBuild() string {
	b := buildinfo.Current()
	return fmt.Sprintf("%s (commit %s, %s, %s)", b.Version, cmp.Or(b.Commit, "unknown"), b.Go, b.Platform)
}
