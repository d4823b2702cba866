package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/dev/demo"
	"github.com/keelwright/keelwright/internal/ops/provision"
)

func demoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Book freight across four services, and kill the coordinator in mid-vote",
		Long: `Start three acceptors and four services as real processes, book freight, kill a coordinator
while it waits for votes, and check that the services' books balance.

It takes about ten seconds, uses only loopback and a temporary folder, and leaves nothing behind.`,
		Example: "  keelwright demo",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			return demo.Run(cmd.Context(), binary, cmd.OutOrStdout(), wantsColour())
		},
	}
	cmd.AddCommand(&cobra.Command{
		Use:    "service NAME FOLDER",
		Short:  "Run one of the demo's services, as the demo itself does",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return demo.Serve(cmd.Context(), args[0], provision.Folder(args[1]))
		},
	})
	return cmd
}

func wantsColour() bool {
	info, err := os.Stdout.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0 && os.Getenv("NO_COLOR") == "" && os.Getenv("TERM") != "dumb"
}
