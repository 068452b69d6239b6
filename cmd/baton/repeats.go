package main

import (
	"fmt"

	"github.com/spf13/pflag"
)

// refuseRepeats fails if the arguments give two different values to a flag that takes one. The parser would keep the last.
func refuseRepeats(args []string) (repeated error) {
	cmd, rest, _ := rootCommand().Find(args)
	given := map[string]string{}
	// Any other mistake is reported when the command runs.
	_ = cmd.Flags().ParseAll(rest, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(pflag.SliceValue)
		if first, seen := given[flag.Name]; seen && first != value && !isList {
			repeated = fmt.Errorf("--%s takes one value, and is given both %q and %q", flag.Name, first, value)
		}
		given[flag.Name] = value
		return repeated
	})
	return repeated
}
