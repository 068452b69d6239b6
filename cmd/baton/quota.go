package main

import (
	"cmp"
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

func limitCommand() *cobra.Command {
	var order api.SetLimit
	cmd := &cobra.Command{
		Use:     "limit BUCKET",
		Short:   "Set or show what a bucket may use each second",
		Long:    "A limit holds for the whole cluster. One that is not named stays as it is, and 0 or none lifts one.",
		Example: "  baton limit ink-designs --calls 500 --bytes 100MB",
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) == 2 && order.Bytes != nil {
				return fmt.Errorf("%q is one word too many: name one bucket, and write a size without a space, as in --bytes 100MB",
					strings.Join(args, " "))
			}
			return arguments(1)(cmd, args)
		},
	}
	cmd.Flags().Func("calls", "the most calls a second, as a `number`", rateFlag(&order.Calls, parseCount))
	cmd.Flags().Func("bytes", "the most bytes a second, in and out together, as a `size` such as 100MB", rateFlag(&order.Bytes, config.ParseSize))
	return operate(cmd, func(client *admin.Client, args []string) (*api.Limit, error) {
		order.Bucket = args[0]
		return client.SetLimit(order)
	}, func(w io.Writer, l *api.Limit) {
		fmt.Fprintf(w, "BUCKET\tCALLS/S\tBYTES/S\n%s\t%s\t%s\n", order.Bucket, limitText(l.Calls, humanize.Comma), limitText(l.Bytes, byteCount))
	})
}

// rateFlag is a limitFlag that takes 0 for none, and lets an amount end in /s.
func rateFlag(into **int64, parse func(string) (int64, error)) func(string) error {
	return func(text string) error {
		text = strings.TrimSuffix(text, "/s")
		if strings.HasPrefix(text, "-") {
			return errors.New("a limit cannot be negative")
		}
		if n, err := parse(text); err == nil && n == 0 && !strings.Contains(text, ".") {
			text = "none"
		}
		return limitFlag(into, parse)(text)
	}
}

func parseCount(text string) (int64, error) {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil && !errors.Is(err, strconv.ErrRange) { // n is then as large as can be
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
		if n <= 0 {
			return errors.New("want an amount above 0, or none")
		}
		if n > 1<<60 {
			return errors.New("too large: for no limit, say none")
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
		Short:   "Show what each bucket holds, its quota, and what it has served",
		Example: "  baton usage\n  baton usage ink-designs",
		Args:    cobra.MaximumNArgs(1),
	}
	bucket := cmd.Flags().String("bucket", "", "only this `bucket`")
	return operate(cmd, func(client *admin.Client, args []string) ([]api.Usage, error) {
		if len(args) > 0 && *bucket != "" && args[0] != *bucket {
			return nil, errors.New("name one bucket, or none for all")
		}
		return client.Usage(cmp.Or(*bucket, strings.Join(args, "")))
	}, func(w io.Writer, all []api.Usage) {
		fmt.Fprintln(w, "BUCKET\tSIZE\tMAX SIZE\tFILES\tMAX FILES\tCERTAINTY\tCALLS\tIN\tOUT")
		for _, u := range all {
			size, files := byteCount(u.Bytes), humanize.Comma(u.Files)
			if u.Certainty == wire.Unknown.String() {
				size, files = "?", "?"
			}
			served := "?\t?\t?"
			if u.Totals != nil {
				served = humanize.Comma(u.Calls) + "\t" + byteCount(u.BytesIn) + "\t" + byteCount(u.BytesOut)
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
				u.Bucket, size, limitText(u.MaxBytes, byteCount), files, limitText(u.MaxFiles, humanize.Comma), u.Certainty, served)
		}
	})
}
