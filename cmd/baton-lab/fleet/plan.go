package fleet

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/sys/typed"
)

// role is what a process does.
type role string

const (
	controlRole role = "control"
	serverRole  role = "server"
	gatewayRole role = "gateway"
)

const (
	zones = 3
	// portsEach are a process's own port, its second one and its monitor's. A machine's first port is for `fleet links`.
	portsEach = 3
)

// plan says what runs where. Every machine has a copy of its folder, which also holds the secret and cluster.json.
type plan struct {
	// These name machines. One that is named twice runs two processes.
	Controls, Servers, Gateways []string

	Port      int
	Skew      time.Duration
	CodeAfter time.Duration
	Cache     string
	Settings  []string
	Buckets   int

	dir     string
	cluster *local.Cluster
}

// process is a part of the cluster.
type process struct {
	role       role
	index      int // within its role
	host       string
	port       int
	zone       string
	clockAhead time.Duration
}

func (p process) name() string { return fmt.Sprintf("%c%d", p.role[0], p.index+1) }

func (p process) address(offset int) string {
	return net.JoinHostPort(p.host, strconv.Itoa(p.port+offset))
}

// monitor is on loopback, since profiles are served only there. Hosts such as 127.0.0.2 stand for machines in a trial on one.
func (p process) monitor() string {
	if !net.ParseIP(p.host).IsLoopback() {
		p.host = "127.0.0.1"
	}
	return p.address(2)
}

func initCommand() *cobra.Command {
	var p plan
	cmd := &cobra.Command{
		Use:   "init PLAN",
		Short: "Write the folder PLAN, which says what runs on which machine. Copy it to all of them",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, args []string) error { return p.write(args[0]) },
	}
	f := cmd.Flags()
	f.StringSliceVar(&p.Controls, "controls", nil, "the `HOSTS` of the 3 or 5 control members; a host may be named more than once")
	f.StringSliceVar(&p.Servers, "servers", nil, "the `HOSTS` of the servers, which take turns among three zones; likewise")
	f.StringSliceVar(&p.Gateways, "gateways", nil, "the `HOSTS` that each run a gateway and load")
	f.IntVar(&p.Port, "port", 9000, "the first port on each machine; it needs three more for each process")
	f.DurationVar(&p.Skew, "skew", storm.Skew, "how far the servers' clocks are spread")
	f.DurationVar(&p.CodeAfter, "code-after", 10*time.Second, "the setting code-after")
	f.StringVar(&p.Cache, "cache", "512MiB", "each server's cache")
	f.StringArrayVar(&p.Settings, "set", nil, "a further setting of the cluster, as `NAME=VALUE`")
	f.IntVar(&p.Buckets, "buckets", 40_000, "how many buckets")
	return cmd
}

func (p *plan) write(dir string) error {
	if len(p.Controls) != 3 && len(p.Controls) != 5 || len(p.Servers) < zones || len(p.Gateways) == 0 {
		return errors.New("a fleet needs 3 or 5 --controls, at least 3 --servers, and some --gateways")
	}
	var endpoints []string
	for _, address := range p.addresses(serverRole, 0) {
		endpoints = append(endpoints, "http://"+address)
	}
	if _, _, err := local.Init(dir, p.addresses(controlRole, 0), endpoints, ""); err != nil {
		return err
	}
	return writeJSON(filepath.Join(dir, "fleet.json"), p)
}

func writeJSON[T any](path string, value *T) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o600)
}

func readPlan(dir string) (_ *plan, err error) {
	p := &plan{dir: dir}
	if err := typed.ReadJSON(filepath.Join(dir, "fleet.json"), p, typed.AnyFields); err != nil {
		return nil, err
	}
	p.cluster, err = local.Load(filepath.Join(dir, "cluster.json"))
	return p, err
}

func (p *plan) processes() (all []process) {
	taken := map[string]int{}
	add := func(r role, hosts []string) {
		machines := distinct(hosts)
		for i, host := range hosts {
			one := process{role: r, index: i, host: host, port: p.Port + 1 + portsEach*taken[host]}
			taken[host]++
			if r == serverRole {
				one.zone = fmt.Sprint("z", slices.Index(machines, host)%zones+1)
				one.clockAhead = p.Skew*time.Duration(i)/time.Duration(len(hosts)-1) - p.Skew/2
			}
			all = append(all, one)
		}
	}
	add(controlRole, p.Controls)
	add(serverRole, p.Servers)
	add(gatewayRole, p.Gateways)
	return all
}

// distinct keeps the first mention of each name.
func distinct(names []string) (first []string) {
	for _, name := range names {
		if !slices.Contains(first, name) {
			first = append(first, name)
		}
	}
	return first
}

func (p *plan) addresses(r role, offset int) (list []string) {
	for _, one := range p.processes() {
		if one.role == r {
			list = append(list, one.address(offset))
		}
	}
	return list
}

// share returns a machine's processes.
func (p *plan) share(host string) ([]process, error) {
	share := slices.DeleteFunc(p.processes(), func(one process) bool { return one.host != host })
	if len(share) == 0 {
		return nil, fmt.Errorf("the plan in %s has no machine %q", p.dir, host)
	}
	return share, nil
}

// arguments are those of the program, for a process that keeps its files under data.
func (p *plan) arguments(one process, data string) []string {
	const witnesses = 3
	args := []string{string(one.role), "--listen", one.address(0), "--monitor-listen", one.monitor()}
	if one.role == gatewayRole {
		return append(args, "--cluster", gatewayFile(data))
	}
	args = append(args, "--dir", filepath.Join(data, one.name()), "--secret-file", p.cluster.SecretFile,
		"--controls", strings.Join(p.cluster.ControlAddresses(), ","))
	if one.role == serverRole {
		return append(args, "--name", one.name(), "--zone", one.zone, "--peer-listen", one.address(1),
			"--cache", p.Cache, "--clock-offset="+one.clockAhead.String())
	}
	args = append(args, "--witnesses", strings.Join(p.addresses(serverRole, 1)[:witnesses], ","))
	for _, setting := range settings(p.CodeAfter, p.Settings) {
		args = append(args, "--set", setting)
	}
	return args
}

// settings make coding and freeing keep pace with a run of a minute.
func settings(codeAfter time.Duration, further []string) []string {
	return append([]string{"grace=2s", "code-after=" + codeAfter.String()}, further...)
}

// machine is what the commands that run on one machine have in common.
type machine struct {
	*plan
	host, out string
	share     []process
}

// onMachine gives a command the arguments PLAN HOST and the flag --out.
func onMachine(cmd *cobra.Command, run func(*cobra.Command, *machine) error) *cobra.Command {
	cmd.Use, cmd.Args = cmd.Use+" PLAN HOST", cobra.ExactArgs(2)
	out := cmd.Flags().String("out", ".", "the `DIR` for this run's logs and measurements")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		m := &machine{host: args[1], out: *out}
		if m.plan, err = readPlan(args[0]); err != nil {
			return err
		}
		if m.share, err = m.plan.share(m.host); err != nil {
			return err
		}
		if err := os.MkdirAll(m.out, 0o700); err != nil {
			return err
		}
		return run(cmd, m)
	}
	return cmd
}

// The ends of the names of the files that a machine leaves for `fleet table`. They begin with its host.
const (
	secondsFile = ".seconds.jsonl"
	phasesFile  = ".phases.jsonl"
	linksFile   = ".links.jsonl"
	verdictFile = ".verdict.jsonl"
	flatOutFile = ".flat-out.waits"
	pacedFile   = ".paced.waits"
)

func (m *machine) file(end string) string { return filepath.Join(m.out, m.host+end) }

// atFlag adds --at, by which the machines of a run act together.
func atFlag(cmd *cobra.Command, usage string) *time.Time {
	at := new(time.Time)
	cmd.Flags().TimeVar(at, "at", time.Time{}, []string{time.RFC3339}, usage)
	cobra.CheckErr(cmd.MarkFlagRequired("at"))
	return at
}
