package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/wire"
)

const (
	// liveSpan is that of each reading on a terminal, unless --for is given.
	liveSpan = 2 * time.Second
	// shownName is how many characters of a bucket's name or a key fit a column.
	shownName   = 64
	clearScreen = "\x1b[H\x1b[2J"
)

func topCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "top",
		Short:   "Show the busiest buckets and keys, and the slowest servers, disks and links",
		Example: "  baton top\n  baton top --for 10s --json",
		Args:    cobra.NoArgs,
	}
	query := api.ActivityQuery{Keys: true} // a console leaves them out for a lower role
	span := cmd.Flags().Duration("for", 10*time.Second, "how long a reading takes; on a terminal they repeat, every 2s unless this is given")
	cmd.Flags().IntVar(&query.Rows, "rows", api.DefaultRows, "how many rows each list has")
	return operate(cmd, func(client *admin.Client, _ []string) (*api.Top, error) {
		screen, isFile := cmd.OutOrStdout().(*os.File)
		if asJSON, _ := cmd.Flags().GetBool("json"); asJSON || !isFile || !term.IsTerminal(int(screen.Fd())) {
			return client.Top(cmd.Context(), query, *span)
		}
		if !cmd.Flags().Changed("for") {
			*span = liveSpan
		}
		return nil, liveTop(cmd.Context(), client, query, *span, screen)
	}, func(w io.Writer, top *api.Top) { showTop(w, top, query.Rows) })
}

// liveTop always returns an error. Once it has shown a reading, only the end of ctx or of the terminal stops it.
func liveTop(ctx context.Context, client *admin.Client, query api.ActivityQuery, span time.Duration, screen *os.File) error {
	for shown := false; ; shown = true {
		top, err := client.Top(ctx, query, span)
		if err != nil && (!shown || ctx.Err() != nil) {
			return err
		}
		frame := bytes.NewBufferString(clearScreen)
		if err != nil {
			fmt.Fprintln(frame, "No reading:", err)
			time.Sleep(time.Second)
		} else {
			rows := query.Rows
			if _, height, err := term.GetSize(int(screen.Fd())); err == nil && height > 0 {
				rows = fitTop(top, height)
			}
			columns := tabwriter.NewWriter(frame, 0, 0, 2, ' ', 0)
			showTop(columns, top, rows)
			_ = columns.Flush() // a buffer takes everything
		}
		if _, err := frame.WriteTo(screen); err != nil {
			return err
		}
	}
}

// fitTop cuts a reading's lists to fit so many lines, and returns their rows.
func fitTop(top *api.Top, height int) (rows int) {
	const lists, otherLines, fewRows = 3, 17, 2 // the other lines are the headers, and two disks and two links
	rows = max((height-otherLines)/lists, fewRows)
	top.Buckets, top.Keys, top.Disks, top.Links = first(top.Buckets, rows), first(top.Keys, rows), first(top.Disks, fewRows), first(top.Links, fewRows)
	return rows
}

func first[Row any](rows []Row, most int) []Row { return rows[:min(len(rows), most)] }

// usersText shows a name that anybody may have chosen. It must move no cursor, and break no column.
func usersText(text string) string {
	if runes := []rune(text); len(runes) > shownName {
		text = string(runes[:shownName/2]) + "…" + string(runes[len(runes)-shownName/2:])
	}
	if quoted := strconv.Quote(text); quoted[1:len(quoted)-1] != text {
		return quoted
	}
	return cmp.Or(text, "-")
}

func msText(ms float64) string {
	switch {
	case ms == 0:
		return "-"
	case ms < 10:
		return fmt.Sprintf("%.1f ms", ms)
	}
	return fmt.Sprintf("%.0f ms", ms)
}

func ratesText(r api.Rates) string {
	return fmt.Sprintf("%.1f\t%s\t%.1f\t%s", r.Calls, byteCount(int64(r.Bytes)), r.Refused, msText(r.P99))
}

// showList shows nothing of an empty list.
func showList[Row any](w io.Writer, header string, rows []Row, line func(Row) string) {
	if len(rows) > 0 {
		fmt.Fprintf(w, "\n%s\n", header)
	}
	for _, row := range rows {
		fmt.Fprintln(w, line(row))
	}
}

// showTop shows so many of the servers.
func showTop(w io.Writer, top *api.Top, rows int) {
	const rates = "CALLS/S\tBYTES/S\tREFUSED/S\tP99"
	fmt.Fprintf(w, "Over %gs: %.0f calls/s, %s/s, %.1f refused/s, p99 %s\n", top.Seconds, top.Calls, byteCount(int64(top.Bytes)), top.Refused, msText(top.P99))
	if len(top.Missing) > 0 {
		fmt.Fprintf(w, "Not counted: %s (down, silent, or of an older release)\n", strings.Join(top.Missing, ", "))
	}
	showList(w, "BUCKET\t"+rates, top.Buckets, func(l api.TopLoad) string { return usersText(l.Bucket) + "\t" + ratesText(l.Rates) })
	showList(w, "KEY\t"+rates, top.Keys, func(l api.TopLoad) string { return usersText(l.Bucket+"/"+l.Key) + "\t" + ratesText(l.Rates) })
	header := "SERVER\tSTATE\tPEERS WAIT\tROUND TRIP\tGET RECORD\tPUT RECORD\tGET BYTES\tPUT BYTES\tCALLS/S\tP99"
	showList(w, header, first(top.Servers, rows), func(s api.TopServer) string {
		cells := []string{s.Name, string(s.Health), msText(s.PeersWait), msText(s.RoundTrip)}
		if s.Slow {
			cells[1] = "SLOW " + string(s.Cause)
		}
		for e := wire.ReadingRecords; e <= wire.WritingBytes; e++ {
			cells = append(cells, msText(s.Waits[e.String()]))
		}
		return fmt.Sprintf("%s\t%.1f\t%s", strings.Join(cells, "\t"), s.Calls, msText(s.P99))
	})
	showList(w, "DISK OF\tSYNC\tDIRECTORY", top.Disks, func(d api.TopDisk) string {
		if d.Slow {
			d.Dir += "  SLOW"
		}
		return d.Server + "\t" + msText(d.Sync) + "\t" + d.Dir
	})
	showList(w, "SLOW LINK\tCALL\tWAIT\tOTHERS WAIT", top.Links, func(l api.TopLink) string {
		return fmt.Sprintf("%s to %s\t%s\t%s\t%s", l.From, l.To, l.Call, msText(l.Wait), msText(l.Usual))
	})
}
