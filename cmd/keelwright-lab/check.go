package main

import (
	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/verify/lab/report"
)

func checkCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check DIR",
		Short: "Check a finished run again",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			r, err := report.Check(args[0])
			if err != nil {
				return err
			}
			return conclude(cmd, r)
		},
	}
}
