package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/dev/generated"
)

func TestReferenceOfCommands(t *testing.T) {
	var index strings.Builder
	var describe func(parent *cobra.Command)
	describe = func(parent *cobra.Command) {
		for _, cmd := range parent.Commands() {
			if cmd.Hidden {
				continue
			}
			index.WriteString(generated.Row("`"+strings.TrimPrefix(cmd.CommandPath(), "keelwright ")+"`", cmd.Short))
			describe(cmd)
		}
	}
	describe(rootCommand())
	generated.Page(t, "../../docs/reference/commands.md", "# Commands\n\n`keelwright COMMAND --help` explains each one, with its flags and examples.\n\n"+
		generated.Header("command", "what it does")+index.String())
}
