package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/record"
)

// mostBlobsShown bounds the text. The JSON has them all.
const mostBlobsShown = 16

func locateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "locate BUCKET KEY",
		Short:   "Show a key's winning version, and the servers that hold its record and its bytes",
		Example: "  baton locate designs covers/2027.png",
		Args:    arguments(2),
	}
	id := cmd.Flags().String("version-id", "", "show the version with this `ID`, and not the current one")
	return operate(cmd, func(client *admin.Client, args []string) (*admin.Location, error) {
		version, ok := record.ParseVersionRef(*id)
		if *id != "" && !ok {
			return nil, fmt.Errorf("--version-id %q is neither null nor an id that Baton gave out", *id)
		}
		return client.LocateVersion(args[0], args[1], version)
	}, showLocation)
}

func showLocation(w io.Writer, l *admin.Location) {
	fmt.Fprintf(w, "Key:\t%q in %s\nVersion:\t%s\n", l.Key, l.Bucket, l.Version)
	if l.VersionID != "" {
		fmt.Fprintf(w, "Version id:\t%s\n", l.VersionID)
	}
	if l.Deleted && l.VersionID != "" {
		fmt.Fprintf(w, "Deleted:\tdelete marker on %s; older versions are kept\n", strings.Join(l.Record, " "))
	} else if l.Deleted {
		fmt.Fprintf(w, "Deleted:\ttombstone on %s\n", strings.Join(l.Record, " "))
		showRemains(w, l)
	} else {
		fmt.Fprintf(w, "Size:\t%d bytes\nRecord on:\t%s\nBytes on:\t%s\n", l.Size, strings.Join(l.Record, " "), strings.Join(l.Bytes, " "))
		if !slices.ContainsFunc(l.Blobs, hasShards) {
			fmt.Fprintf(w, "Fewest copies:\t%d\n", l.Copies)
		}
		if l.Spare < 0 {
			fmt.Fprintln(w, "Can lose:\tnothing: these servers cannot supply all of it")
		} else {
			fmt.Fprintf(w, "Can lose:\t%s\n", plural(l.Spare, "server"))
		}
	}
	if len(l.Unreachable) > 0 {
		fmt.Fprintf(w, "No answer from:\t%s\n", strings.Join(l.Unreachable, " "))
	}
	if !l.Deleted && (len(l.Blobs) > 1 || len(l.Blobs) == 1 && l.Blobs[0].ID != "") {
		showBlobs(w, l.Blobs)
	}
}

func showRemains(w io.Writer, l *admin.Location) {
	if len(l.Blobs) > 0 {
		fmt.Fprintf(w, "Bytes still on:\t%s, in %s\n", strings.Join(l.Bytes, " "), plural(len(l.Blobs), "blob"))
	} else {
		fmt.Fprintln(w, "Bytes:\tnone were found, which is no proof that they have been erased")
	}
	if !l.ErasedBy.IsZero() {
		fmt.Fprintf(w, "Erased by:\t%s, unless status says that erasing is late\n", timeText(l.ErasedBy))
	}
}

func hasShards(b admin.BlobLocation) bool { return len(b.Shards) > 0 }

// piecesText names the servers with copies, and then those with shards, each after its shard's number.
func piecesText(b admin.BlobLocation) string {
	words := slices.Clone(b.Copies)
	if hasShards(b) {
		words = append(words, "in "+b.Code+":")
	}
	for _, s := range b.Shards {
		words = append(words, fmt.Sprintf("%d=%s", s.Number, s.Server))
	}
	return cmp.Or(strings.Join(words, " "), "none")
}

// showBlobs puts those that can lose the fewest servers first.
func showBlobs(w io.Writer, blobs []admin.BlobLocation) {
	blobs = slices.Clone(blobs)
	slices.SortStableFunc(blobs, func(a, b admin.BlobLocation) int {
		return cmp.Or(cmp.Compare(a.Spare, b.Spare), cmp.Compare(len(a.Copies), len(b.Copies)))
	})
	coded, heading := slices.ContainsFunc(blobs, hasShards), "COPIES ON"
	if coded {
		heading = "COPIES AND SHARDS ON"
	}
	fmt.Fprintln(w, "\nOFFSET\tSIZE\tGROUP\t"+heading)
	for _, b := range blobs[:min(len(blobs), mostBlobsShown)] {
		group := "-"
		if b.Group != 0 {
			group = fmt.Sprint(b.Group)
		}
		fmt.Fprintf(w, "%d\t%d\t%s\t%s\n", b.Offset, b.Size, group, piecesText(b))
	}
	if len(blobs) > mostBlobsShown && coded {
		fmt.Fprintf(w, "and %d more that are no weaker, which --json lists\n", len(blobs)-mostBlobsShown)
	} else if len(blobs) > mostBlobsShown {
		fmt.Fprintf(w, "and %d more with at least %d copies, which --json lists\n", len(blobs)-mostBlobsShown, len(blobs[mostBlobsShown].Copies))
	}
}
