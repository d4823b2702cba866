// Command keelwright makes, runs and inspects a Keelwright cluster. Start with `keelwright demo`.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/dev/subprocess"
)

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "keelwright:", err)
		os.Exit(1)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal is not caught
	ctx, cancel := subprocess.WithParent(ctx)
	defer cancel()
	return rootCommand().ExecuteContext(ctx)
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "keelwright",
		Short: "Commit a change across services, all or nothing, even if the coordinator dies",
		Example: `  keelwright demo      # watch it survive a coordinator's death
  keelwright dev       # a local cluster to program against
  keelwright status    # how that cluster is doing`,
		Version:       describeBuild(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetVersionTemplate("keelwright {{.Version}}\n")
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w (see `%s --help`)", err, cmd.CommandPath())
	})
	cobra.EnableCommandSorting = false
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Try it:", demoCommand(), devCommand())
	group("Run a cluster:", initCommand(), serveCommand(), rejoinCommand(), databaseCommand(), upgradeStoreCommand())
	group("Change it while it runs:", addCommand(), replaceCommand(), retireCommand(), pauseCommand(), shardCommand())
	group("Join from any language:", agentCommand(), conformCommand())
	group("Manage credentials:", issueCommand(), credentialsCommand(), rotateCommand(), rotateCACommand(), revokeCommand(), trustIssuerCommand(), pemProfileCommand())
	group("Look inside:", statusCommand(), pendingCommand(), whyCommand(), txCommand(), abortCommand(), forceCommand(), consoleCommand(), versionCommand())
	refuseUnsupported(root, runtime.GOOS)
	return root
}
