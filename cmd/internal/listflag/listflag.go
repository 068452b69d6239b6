// Package listflag has the flags that hold lists take them as people type and paste them.
//
// By itself pflag reads one record of CSV. It drops every line but the first without a word, and keeps the blank after a comma.
package listflag

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// What may part the items of a list.
const (
	Commas   = ","
	LineEnds = "\r\n"
)

// Split returns a list's items, trimmed. A list with none gives one empty item, for the flag to judge.
func Split(text, separators string) []string {
	items := strings.FieldsFunc(strings.TrimPrefix(text, "\uFEFF"), func(r rune) bool { return strings.ContainsRune(separators, r) })
	for i := range items {
		items[i] = strings.TrimSpace(items[i])
	}
	if items = slices.DeleteFunc(items, func(item string) bool { return item == "" }); len(items) == 0 {
		return []string{""}
	}
	return items
}

type list struct {
	pflag.Value
	pflag.SliceValue
	separators string
}

func (l list) Set(text string) error {
	for _, item := range Split(text, l.separators) {
		if err := l.Value.Set(item); err != nil {
			return err
		}
	}
	return nil
}

// Apply applies to the flags of a command and of all below it.
func Apply(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		items, isList := flag.Value.(pflag.SliceValue)
		if !isList {
			return
		}
		separators := Commas + LineEnds
		if flag.Value.Type() == "stringArray" { // such as --dir, whose items may have commas
			separators = LineEnds
		}
		flag.Value = list{flag.Value, items, separators}
		if flag.DefValue == "[]" {
			flag.DefValue = "" // which help leaves out, for a type that it does not know
		}
	})
	for _, below := range cmd.Commands() {
		Apply(below)
	}
}
