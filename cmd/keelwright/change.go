package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/cluster"
	"github.com/keelwright/keelwright/internal/growth"
	"github.com/keelwright/keelwright/internal/provision"
)

// changeFlags are those of the commands that change a running cluster.
type changeFlags struct {
	timeout time.Duration
	asJSON  bool
}

func (f *changeFlags) register(cmd *cobra.Command) {
	timeoutFlag(cmd, &f.timeout)
	cmd.Flags().BoolVar(&f.asJSON, "json", false, "print progress as one JSON object a line")
}

// operator acts with the admin's profile in a cluster's folder, and prints its progress.
func (f *changeFlags) operator(cmd *cobra.Command, folder provision.Folder) (*growth.Operator, error) {
	p, err := cluster.Load(folder.Admin())
	if err != nil {
		return nil, fmt.Errorf("%w\nThis needs the folder that `keelwright init` made", err)
	}
	client, err := admin.NewClient(p)
	if err != nil {
		return nil, err
	}
	client.Timeout = f.timeout
	out := cmd.OutOrStdout()
	return &growth.Operator{Client: client, Report: func(p growth.Progress) {
		if f.asJSON {
			_ = json.NewEncoder(out).Encode(p) // the change goes on whether or not anybody reads
		} else {
			fmt.Fprintf(out, "%-13s %s\n", p.Step, p.Detail)
		}
	}}, nil
}

// settingsOf copies a running acceptor's settings for a new one.
func settingsOf(st *admin.Status) cluster.ServerSettings {
	settings := cluster.ServerSettings{Retention: st.Retention, VoteDeadline: st.VoteDeadline, Strict: st.Strict}
	for _, service := range st.Services {
		settings.Services = append(settings.Services, service.Name)
	}
	return settings
}

func reportFolder(o *growth.Operator, folder provision.Folder, a cluster.Acceptor) {
	o.Report(growth.Progress{Step: "prepared", Detail: fmt.Sprintf("move %s/ to the machine at %s, and run `keelwright serve` with its profile", filepath.Dir(folder.Machine(a)), a.Address)})
}

func reportZoneRisk(o *growth.Operator, group []cluster.Acceptor) {
	if risk := cluster.ZoneRisk(group); risk != nil {
		o.Report(growth.Progress{Step: "warning", Detail: risk.Error()})
	}
}
