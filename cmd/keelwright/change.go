package main

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/internal/ops/reconfig"
)

// changeFlags are those of the commands that change a running cluster.
type changeFlags struct {
	timeout time.Duration
	asJSON  bool

	acceptZoneRisk bool
}

func (f *changeFlags) register(cmd *cobra.Command) {
	timeoutFlag(cmd, &f.timeout)
	cmd.Flags().BoolVar(&f.asJSON, "json", false, "print progress as one JSON object a line")
}

// withProvisioner gives a command a provisioner for the folder that is its argument, and prints the progress.
func (f *changeFlags) withProvisioner(run func(context.Context, *reconfig.Provisioner) error) runE {
	return func(cmd *cobra.Command, args []string) error {
		out := cmd.OutOrStdout()
		p, err := reconfig.NewProvisioner(provision.Folder(args[0]), f.timeout, f.acceptZoneRisk, func(p reconfig.Progress) {
			if f.asJSON {
				_ = json.NewEncoder(out).Encode(p) // the change goes on whether or not anybody reads
			} else {
				fmt.Fprintf(out, "%-13s %s\n", p.Step, p.Detail)
			}
		})
		if err != nil {
			return err
		}
		return run(cmd.Context(), p)
	}
}
