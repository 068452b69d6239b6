package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
)

// auditNewsEvery is how often an audit says how far it has come.
const auditNewsEvery = 5 * time.Second

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Check every file against what the disks hold, repair the short ones, and name the lost ones",
		Long: `Check every file against what the disks hold, repair the short ones, and name the lost ones.

It runs at the pace of background work, and deletes nothing. It fails if a file is lost, or cannot be had from the servers that answer.`,
		Example: "  baton audit\n  baton audit --bucket designs --read",
		Args:    cobra.NoArgs,
	}
	bucket := cmd.Flags().String("bucket", "", "check only the files of this `BUCKET`")
	read := cmd.Flags().Bool("read", false, "read every piece, and verify its bytes too")
	var found *api.Audited
	operate(cmd, func(client *admin.Client, _ []string) (_ *api.Audited, err error) {
		found, err = client.Audit(admin.Audit{Bucket: *bucket, Read: *read, Progress: auditProgress(cmd.ErrOrStderr())})
		return found, err
	}, showAudited)
	cmd.PostRunE = func(*cobra.Command, []string) error { return found.Err() }
	return cmd
}

func auditProgress(w io.Writer) func(*api.Audited, string) {
	saidAt := time.Now()
	return func(a *api.Audited, waiting string) {
		if time.Since(saidAt) < auditNewsEvery {
			return
		}
		saidAt = time.Now()
		if waiting != "" {
			waiting = "; waiting for " + waiting
		}
		fmt.Fprintf(w, "%s so far%s\n", auditText(a), waiting)
	}
}

func auditText(a *api.Audited) string {
	text := fmt.Sprintf("%s checked: %d short, %d lost", plural(a.Checked, "file"), a.Short, len(a.Lost))
	if a.Unreachable > 0 {
		text += fmt.Sprintf(", %d unreachable", a.Unreachable)
	}
	return text
}

func showAudited(w io.Writer, a *api.Audited) {
	header := "FINDING\tBUCKET\tKEY\n"
	list := func(finding string, files []api.File, count int) {
		for _, f := range files {
			version := ""
			if f.Version != "" {
				version = ", its version " + f.Version
			}
			fmt.Fprintf(w, "%s%s\t%s\t%q%s\n", header, finding, f.Bucket, f.Key, version)
			header = ""
		}
		if count > len(files) {
			fmt.Fprintf(w, "%s\t\tand %d more\n", finding, count-len(files))
		}
	}
	list("short", a.ShortFiles, a.Short)
	list("unreachable", a.UnreachableFiles, a.Unreachable)
	list("lost", a.Lost, len(a.Lost))
	fmt.Fprintf(w, "%s.\n", auditText(a))
	if a.Short > 0 {
		fmt.Fprintln(w, "Short files have been given to repair. A piece that belongs on a server which is down or full has to wait for it, or for its replacement.")
	}
}

// auditedSalvage is the result of a salvage, and of the audit that follows it.
type auditedSalvage struct {
	*api.Salvaged
	Audit *api.Audited `json:"audit,omitempty"`
}

// auditAfter finds what a salvage has lost. The salvage stands whatever becomes of the audit, so that fails nothing.
func auditAfter(cmd *cobra.Command, client *admin.Client, salvaged *api.Salvaged) auditedSalvage {
	if !salvaged.Done {
		return auditedSalvage{Salvaged: salvaged}
	}
	cmd.PrintErrln("The salvage is done. An audit now looks for lost files; if you interrupt it, run `baton audit` later.")
	found, err := client.Audit(admin.Audit{Progress: auditProgress(cmd.ErrOrStderr())})
	if err != nil {
		cmd.PrintErrf("The audit did not end, so run `baton audit` later: %v\n", err)
	}
	return auditedSalvage{salvaged, found}
}

func showAuditedSalvage(w io.Writer, s auditedSalvage) {
	showSalvaged(w, s.Salvaged)
	if s.Audit != nil {
		fmt.Fprintln(w)
		showAudited(w, s.Audit)
	}
}
