package main

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"baton.example/baton/internal/sys/typed"
)

// respelled is a flag's value that takes what people type, and hands the library the one spelling that it reads.
type respelled struct {
	pflag.Value
	respell func(string) (string, error)
}

func (r respelled) Set(text string) error {
	text, err := r.respell(text)
	if err != nil {
		return err
	}
	if err = r.Value.Set(text); errors.As(err, new(*strconv.NumError)) {
		return errors.New(wantedFor(r.Type()))
	}
	return err
}

func wantedFor(kind string) string {
	if kind == "float64" {
		return "write a number, such as 1.5"
	}
	return "write a whole number in its range, without commas"
}

// takeTypedValues applies to the flags of a command and of all below it, however they are given.
func takeTypedValues(cmd *cobra.Command) {
	lower := func(text string) (string, error) { return strings.ToLower(strings.TrimSpace(text)), nil }
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "duration":
			read := typed.Duration
			if flag.Name == "keep" {
				read = typed.Retention
			}
			flag.Value = respelled{flag.Value, func(text string) (string, error) {
				d, err := read(text)
				return d.String(), err
			}}
			if flag.DefValue == "0s" {
				flag.DefValue = "0" // which help leaves out, for a type that it does not know
			}
		case "time":
			flag.Value = respelled{flag.Value, func(text string) (string, error) {
				t, err := typed.Time(text)
				return t.Format(time.RFC3339Nano), err
			}}
		case "int", "int64", "uint64", "float64":
			flag.Value = respelled{flag.Value, lower}
		}
		switch flag.Name {
		case "until", "log-format", "log-level", "fault", "client": // each takes one of a few words
			flag.Value = respelled{flag.Value, lower}
		}
	})
	for _, below := range cmd.Commands() {
		takeTypedValues(below)
	}
}
