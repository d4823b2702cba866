package main

import (
	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/verify/lab/report"
)

func historyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "history DIR",
		Short: "Print a finished run's history as JSON lines",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return report.PrintHistory(cmd.OutOrStdout(), args[0])
		},
	}
}
