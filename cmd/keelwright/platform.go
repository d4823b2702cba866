package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// windowsCommands only talk over the network. The others rely on what Windows lacks: syncing a
// directory, file modes that keep a key private, or signals for their child processes.
var windowsCommands = []string{"status", "pending", "tx", "abort", "force", "console", "agent", "version"}

// refuseUnsupported makes each command that cannot work on an operating system say so, before it does anything.
func refuseUnsupported(root *cobra.Command, goos string) {
	if goos != "windows" {
		return
	}
	for _, cmd := range root.Commands() {
		if slices.Contains(windowsCommands, cmd.Name()) {
			continue
		}
		cmd.Short += " (not on Windows)"
		cmd.PersistentPreRunE = func(*cobra.Command, []string) error {
			return fmt.Errorf("%s does not work on Windows: run it on Linux or macOS, or in WSL. The commands that work here are %s",
				cmd.Name(), strings.Join(windowsCommands, ", "))
		}
	}
}
