package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestEveryCommandHasExamplesThatParse(t *testing.T) {
	var check func(*cobra.Command)
	check = func(cmd *cobra.Command) {
		if !cmd.HasSubCommands() && cmd.Example == "" {
			t.Errorf("%s has no example", cmd.CommandPath())
		}
		for line := range strings.Lines(strings.ReplaceAll(cmd.Example, "\\\n", "")) {
			_, typed, _ := strings.Cut(line, "baton ")
			typed, _, _ = strings.Cut(typed, " #")
			typed, _, _ = strings.Cut(typed, " > ") // the shell takes a redirection
			before, _, quoted := strings.Cut(typed, "'")
			words := strings.Fields(before)
			if quoted {
				words = append(words, "quoted")
			}
			found, rest, err := rootCommand().Find(words)
			if err == nil {
				err = found.ParseFlags(rest)
			}
			if err == nil {
				err = found.ValidateArgs(found.Flags().Args())
			}
			if err != nil {
				t.Errorf("%s: %v", line, err)
			}
		}
		for _, sub := range cmd.Commands() {
			check(sub)
		}
	}
	check(rootCommand())
}
