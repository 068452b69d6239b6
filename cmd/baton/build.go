package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/proto/format"
)

// version is set only by the linker: go build -ldflags "-X main.version=NAME".
var version string

// build names this program: as the linker was told, or else as Go derives from the commit that it was built at.
func build() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Show the version of this program, and the formats that it speaks",
		Example: "  baton version",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "baton %s (%v, %s, %s/%s)\n", build(), format.Spoken(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
			return err
		},
	}
}
