package main

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var update = flag.Bool("update", false, "rewrite the manual's page of commands")

const (
	commandsPage  = "../../docs/reference/commands.md"
	updateCommand = "go test ./cmd/baton -run Manual -update"
	commandsIntro = "# Commands\n\n" +
		"This page is generated from `baton COMMAND --help`, by `" + updateCommand + "`.\n\n" +
		"Durations and times are written as [in settings](settings.md). With `--json`, stdout is one JSON value. Progress goes to stderr, " +
		"and a failure exits non-zero with one line there.\n"
)

func TestTheManualListsEveryCommandAndFlag(t *testing.T) {
	t.Setenv("BATON_CLUSTER", "") // it is the default of a flag
	page := reference{describedBy: map[string]*cobra.Command{}}
	page.WriteString(commandsIntro)
	page.addCommands(rootCommand())
	if *update {
		if err := os.WriteFile(commandsPage, []byte(page.String()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if stored, err := os.ReadFile(commandsPage); err != nil || string(stored) != page.String() {
		t.Errorf("docs/reference/commands.md is out of date. Run this, and commit the page:\n\t%s", updateCommand)
	}
}

// reference is the page of commands. A flag that several commands share is described once, under the first.
type reference struct {
	strings.Builder
	describedBy map[string]*cobra.Command // by the flag's row
}

func (r *reference) addCommands(parent *cobra.Command) {
	for _, cmd := range parent.Commands() {
		if !cmd.IsAvailableCommand() {
			continue
		}
		fmt.Fprintf(r, "\n## %s\n\n", cmd.CommandPath())
		if !strings.HasPrefix(cmd.Long, cmd.Short) {
			fmt.Fprintf(r, "%s.\n", cmd.Short)
		}
		if cmd.Long != "" {
			fmt.Fprintln(r, strings.TrimSpace(cmd.Long))
		}
		if cmd.Example != "" {
			fmt.Fprintf(r, "\n  %s\n", strings.ReplaceAll(cmd.Example, "\n", "\n  "))
		}
		r.addFlags(cmd)
		r.addCommands(cmd)
	}
}

func (r *reference) addFlags(cmd *cobra.Command) {
	var rows, shared []string
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		row := flagRow(f)
		switch first := r.describedBy[row]; {
		case f.Hidden:
		case first != nil:
			shared = append(shared, fmt.Sprintf("[`--%s`](#%s)", f.Name, strings.ReplaceAll(first.CommandPath(), " ", "-")))
		default:
			r.describedBy[row] = cmd
			rows = append(rows, row)
		}
	})
	if len(rows) > 0 {
		fmt.Fprintf(r, "\n| Flag | Meaning |\n|---|---|\n%s", strings.Join(rows, ""))
	}
	if len(shared) > 0 {
		fmt.Fprintf(r, "\nShared flags: %s.\n", strings.Join(shared, ", "))
	}
}

func flagRow(f *pflag.Flag) string {
	argument, meaning := pflag.UnquoteUsage(f)
	if !slices.Contains([]string{"0", "0s", "0 B", "false", "[]"}, cmp.Or(f.DefValue, "0")) {
		meaning += fmt.Sprintf(" (default %s)", f.DefValue)
	}
	escape := strings.NewReplacer("|", `\|`, "<", `\<`, "$", `\$`).Replace
	return fmt.Sprintf("| `--%s` | %s |\n", strings.TrimSpace(f.Name+" "+argument), escape(meaning))
}
