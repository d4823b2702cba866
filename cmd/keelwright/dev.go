package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/dev/localcluster"
)

func devCommand() *cobra.Command {
	var (
		cfg    localcluster.Config
		asJSON bool
	)
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster to program against",
		Long: `Run a cluster of real acceptor processes on this machine until Ctrl-C, with profiles ready
for a client, an admin and each service.

Run it again and the same cluster resumes, with the same profiles. Delete its folder to start
afresh. The acceptors end when this command does, even if it is killed.`,
		Example: `  keelwright dev
  keelwright dev --services orders,stock --acceptors 5 --dir /tmp/shop`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cfg.Binary, err = os.Executable(); err != nil {
				return err
			}
			c, err := localcluster.Start(cmd.Context(), cfg)
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, c.Stop()) }()
			l := newListing(c.Folder, c.Issuer, cfg.Services)
			for i, p := range c.Acceptors {
				l.Acceptors[i].PID = p.PID()
			}
			if !asJSON {
				printDev(cmd.OutOrStdout(), c, l, cfg.Services)
			} else if err := printJSON(cmd.OutOrStdout(), l); err != nil {
				return err
			}
			// One that ends is left down: killing an acceptor to see what happens is a fair use of a local cluster.
			return c.Watch(cmd.Context(), func(i int) {
				p := c.Acceptors[i]
				fmt.Fprintf(cmd.ErrOrStderr(), "%s has ended; see %s. To bring it back: keelwright serve --profile %s\n", p.Name, p.Log, l.Acceptors[i].Profile)
			})
		},
	}
	cmd.Flags().StringVar(&cfg.Dir, "dir", string(devFolder), "the `FOLDER` for profiles, data and logs")
	cmd.Flags().IntVar(&cfg.Size, "acceptors", 0, "how many acceptors a new cluster has (default 3)")
	cmd.Flags().StringSliceVar(&cfg.Services, "services", []string{"vessel", "yard", "customs", "billing"}, "the `NAMES` of the services to make profiles for")
	jsonFlag(cmd, &asJSON)
	return cmd
}

func printDev(w io.Writer, c *localcluster.Cluster, l listing, services []string) {
	fmt.Fprintf(w, "A local cluster is ready in %s.\n\n", c.Folder)
	t := newTable(w)
	for i, p := range c.Acceptors {
		t.row("  "+p.Name, l.Acceptors[i].Address, fmt.Sprint("pid ", p.PID()), p.Log)
	}
	t.Flush()
	fmt.Fprintf(w, "\nSubmit transactions:\n\n  client, err := keelwright.Dial(ctx, %q)\n\nTake part in them:\n\n", l.Client)
	for _, name := range services {
		fmt.Fprintf(w, "  err := keelwright.Serve(ctx, %q, store)\n", l.Services[name])
	}
	fmt.Fprint(w, "\nFrom another language, give those profiles to an agent:\n\n  keelwright agent --help\n")
	profile, authority := "", ""
	if c.Folder != devFolder {
		profile, authority = " --profile "+l.Admin, " --authority "+l.Authority
	}
	fmt.Fprintf(w, "\nLook inside, or add a service:\n\n  keelwright status%s\n  keelwright tx ID%[1]s\n  keelwright issue service NAME%s\n", profile, authority)
	fmt.Fprintln(w, "\nCtrl-C stops the cluster, and keeps its data for next time.")
}
