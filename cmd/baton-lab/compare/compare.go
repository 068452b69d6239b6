// Package compare runs `baton bench` on fresh clusters of several stores in turn, and sets the results side by side.
package compare

import (
	"os"
	"runtime"

	"github.com/spf13/cobra"
)

const storesHelp = `Each store is 'NAME=[VARIABLE=VALUE]... SCRIPT [-- FLAGS OF BATON BENCH]'. SCRIPT DIR BASE_PORT must start a
cluster, write DIR/peer.json once it serves, and stop it on SIGTERM. "baton-lab start" is such a script.`

// Command returns `baton-lab compare`.
func Command() *cobra.Command {
	var r runner
	root := &cobra.Command{Use: "compare", Short: "Measure several S3 stores side by side", Long: storesHelp}
	f := root.PersistentFlags()
	f.StringVar(&r.baton, "baton", "./baton", "the `program` that sends the load, and that baton-lab start runs")
	f.StringVar(&r.dir, "dir", os.TempDir(), "the `directory` under which clusters keep their data")
	f.StringVar(&r.out, "out", "compare-results", "the `directory` for each run's JSON")
	f.IntVar(&r.port, "port", 21000, "the first of the 200 ports that a cluster may use")
	f.IntVar(&r.repeats, "repeats", 3, "how many times each store runs")
	f.IntVar(&r.cores, "generator-cores", max(2, runtime.NumCPU()/2), "the GOMAXPROCS of baton bench; idle cores would only spin")
	root.AddCommand(throughputCommand(&r), pauseCommand(&r), overloadCommand(&r), callsCommand(&r), plotCommand())
	return root
}
