package main

import (
	"github.com/spf13/cobra"

	"baton.example/baton/internal/check/bench/storm"
)

func demoCommand() *cobra.Command {
	o := storm.Demo{Storm: storm.Default()}
	cmd := &cobra.Command{
		Use:     "demo",
		Short:   "Hand 5,000 routes over at one instant under load while a server dies, and check every answer",
		Example: "  baton demo\n  baton demo --servers 6 --buckets 500 --rate 200 --fault pause",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			followKeys(cmd.Flags(), &o.Storm.Workload)
			return o.Run(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f, s := cmd.Flags(), &o.Storm
	f.IntVar(&o.Cluster.Servers, "servers", storm.Servers, "the number of servers")
	f.DurationVar(&s.Skew, "skew", s.Skew, "the span over which their clocks are spread")
	f.StringArrayVar(&o.Cluster.Settings, "set", nil, "a cluster setting, as `NAME=VALUE`")
	f.StringVar(&o.Cluster.Dir, "dir", "", "where to make the cluster's temporary directory (default $TMPDIR)")
	f.BoolVar(&o.LivedIn, "lived-in", false, "grow the cluster from half its servers, and fill it to 75%; each has three disks, which take 1 GiB of memory")
	f.StringVar(&o.Cluster.Binary, "program", "", "the `FILE` that the cluster runs, such as an earlier release (default this one)")
	f.StringVar(&o.Cores, "cores", "", "hold the cluster to a `LIST` of cores, such as 0-7")
	f.BoolVar(&s.AwaitCoding, "await-coding", false, awaitCodingUsage)
	f.BoolVar(&s.Explain, "explain", false, explainUsage)
	f.Float64Var(&s.Rate, "rate", 0, "requests a second")
	f.Float64Var(&s.Share, "share", s.Share, "the load as a share of the capacity, which is measured first")
	f.IntVar(&s.Replace, "replace", s.Replace, "how many owners of each route change; 0 moves nothing")
	f.StringVar((*string)(&s.Fault), "fault", string(s.Fault), "what happens to one server at the boundary: "+storm.Faults())
	f.DurationVar(&s.Loan, "loan", 0, "lend the routes, and hand them back after this long")
	f.DurationVar(&s.Outage, "outage", s.Outage, "how long that server stays away")
	f.StringVar(&s.Balancer, "balancer", "", "send plain clients through haproxy, configured by a `FILE` such as deploy/haproxy.cfg")
	f.IntVar(&s.Gateways, "gateways", 0, "send plain clients through this many gateways")
	f.BoolVar(&s.AvoidVictim, "avoid-victim", false, "keep plain clients off that server even if it is killed")
	f.BoolVar(&s.SecondMove, "second-move", s.SecondMove, "order another move before the first is complete")
	f.BoolVar(&o.JSON, "json", false, "print the result as JSON")
	workloadFlags(f, &s.Workload, &s.Client)
	cmd.MarkFlagsMutuallyExclusive("rate", "share")
	return cmd
}
