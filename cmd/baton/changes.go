package main

import (
	"fmt"
	"io"
	"os"
	"os/user"
	"strconv"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
)

func changesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "changes",
		Short:   "Show who changed the config, and how",
		Example: "  baton changes --last 5",
		Args:    cobra.NoArgs,
	}
	last := cmd.Flags().Int("last", 20, "how many to show; the config keeps 1,000")
	return operate(cmd, func(client *admin.Client, _ []string) ([]api.Change, error) { return client.Changes(*last) }, showChanges)
}

func showChanges(w io.Writer, changes []api.Change) {
	fmt.Fprintln(w, "TIME\tVERSION\tBY\tPLAN\tORDER")
	for _, c := range changes {
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\n", timeText(c.Time), c.Version, printable(c.By), c.Plan, printable(c.Order))
	}
}

// printable quotes text that has control characters, so that another operator's input cannot send escape codes to this
// terminal.
func printable(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

// operatorName is what the record of changes calls whoever runs this command.
func operatorName() string {
	name := strconv.Itoa(os.Getuid())
	if u, err := user.Current(); err == nil {
		name = u.Username
	}
	host, _ := os.Hostname() // the user's name alone still says something
	return name + "@" + host
}
