package main

import "runtime/debug"

// version is set only by the linker: go build -ldflags "-X main.version=NAME".
var version string

// build names this program: as the linker was told, or else as Go derives from the commit that it was built at.
func build() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}
