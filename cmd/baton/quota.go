package main

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

func quotaCommand() *cobra.Command {
	var order api.SetQuota
	cmd := &cobra.Command{
		Use:     "quota BUCKET",
		Short:   "Set or show the limits on what a bucket holds",
		Long:    "A limit that is not named stays as it is. Reads always work, and so do deletes that add no delete marker.",
		Example: "  baton quota ink-designs --bytes 500GiB --files none",
		Args:    arguments(1),
	}
	cmd.Flags().Func("bytes", "the most that its files may add up to, as a `size` such as 500GiB, or none", limitFlag(&order.Bytes, config.ParseSize))
	cmd.Flags().Func("files", "the most files that it may hold, as a `number`, or none", limitFlag(&order.Files, parseCount))
	return operate(cmd, func(client *admin.Client, args []string) (*api.Quota, error) {
		order.Bucket = args[0]
		return client.SetQuota(order)
	}, func(w io.Writer, q *api.Quota) {
		fmt.Fprintf(w, "BUCKET\tMAX SIZE\tMAX FILES\n%s\t%s\t%s\n", q.Bucket, limitText(q.MaxBytes, byteCount), limitText(q.MaxFiles, humanize.Comma))
	})
}

func parseCount(text string) (int64, error) {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, errors.New("not a whole number, such as 1000000")
	}
	return n, nil
}

// limitFlag refuses 0, which some would take for no limit and others for no room.
func limitFlag(into **int64, parse func(string) (int64, error)) func(string) error {
	return func(text string) error {
		if strings.EqualFold(text, "none") {
			*into = new(int64)
			return nil
		}
		n, err := parse(text)
		if err != nil {
			return err
		}
		if n <= 0 || n > 1<<60 {
			return errors.New("want an amount above 0, or none")
		}
		*into = new(n)
		return nil
	}
}

func limitText(limit int64, format func(int64) string) string {
	if limit == 0 {
		return "none"
	}
	return format(limit)
}

func usageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "usage [BUCKET]",
		Short:   "Show what each bucket holds, and its quota",
		Example: "  baton usage\n  baton usage ink-designs",
		Args:    cobra.MaximumNArgs(1),
	}
	return operate(cmd, func(client *admin.Client, args []string) ([]api.Usage, error) {
		return client.Usage(strings.Join(args, ""))
	}, func(w io.Writer, all []api.Usage) {
		fmt.Fprintln(w, "BUCKET\tSIZE\tMAX SIZE\tFILES\tMAX FILES\tCERTAINTY")
		for _, u := range all {
			size, files := byteCount(u.Bytes), humanize.Comma(u.Files)
			if u.Certainty == wire.Unknown.String() {
				size, files = "?", "?"
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", u.Bucket, size, limitText(u.MaxBytes, byteCount), files, limitText(u.MaxFiles, humanize.Comma), u.Certainty)
		}
	})
}
