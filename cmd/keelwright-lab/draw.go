package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/verify/lab/scenario"
)

func drawCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "draw SEED",
		Short:   "Print a random scenario of overlapping faults",
		Example: "  keelwright-lab draw 7 | keelwright-lab run /dev/stdin --out out/drawn-7",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			seed, err := strconv.ParseInt(args[0], 10, 64)
			if err != nil {
				return fmt.Errorf("the seed %q is not a whole number", args[0])
			}
			text, err := scenario.Draw(seed).TOML()
			if err != nil {
				return err
			}
			_, err = cmd.OutOrStdout().Write(text)
			return err
		},
	}
}
