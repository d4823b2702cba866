package main

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/dev/generated"
)

func TestReferenceOfCommands(t *testing.T) {
	var index, sections strings.Builder
	var describe func(parent *cobra.Command)
	describe = func(parent *cobra.Command) {
		for _, cmd := range parent.Commands() {
			if cmd.Hidden {
				continue
			}
			path := cmd.CommandPath()
			link := fmt.Sprintf("[`%s`](#%s)", strings.TrimPrefix(path, "keelwright "), strings.ReplaceAll(path, " ", "-"))
			index.WriteString(generated.Row(link, cmd.Short))

			fmt.Fprintf(&sections, "\n## %s\n\n%s\n\n```text\n%s\n", path, cmp.Or(cmd.Long, cmd.Short+"."), cmd.UseLine())
			if flags := cmd.Flags().FlagUsages(); flags != "" {
				sections.WriteString("\n" + flags)
			}
			if cmd.Example != "" {
				sections.WriteString("\nExamples:\n" + cmd.Example + "\n")
			}
			sections.WriteString("```\n")
			describe(cmd)
		}
	}
	describe(rootCommand())
	generated.Page(t, "../../docs/reference/commands.md", "# Commands\n\n`keelwright COMMAND --help` prints the same text.\n\n"+
		generated.Header("command", "what it does")+index.String()+sections.String())
}
