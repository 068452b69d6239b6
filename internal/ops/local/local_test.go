package local

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton.example/baton/internal/sys/certs"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func describe(o Options) *Cluster { return must(must(o.resolve()).prepare(o)) }

func TestAGrownClusterKeepsItsAddressesAndSettings(t *testing.T) {
	dir := t.TempDir()
	first := describe(Options{Dir: dir, Servers: 4, Port: 7000, Settings: []string{"grace=1s", "look-back=2s"}})
	grown := describe(Options{Dir: dir, Servers: 7, Settings: []string{"grace=3s"}})
	if again := describe(Options{Dir: dir}); !slices.Equal(again.Controls[0].Command, grown.Controls[0].Command) {
		t.Errorf("reopened as %q", again.Controls[0].Command)
	}
	for _, p := range first.processes() {
		if now := grown.Process(p.Name); now.Address != p.Address || now.Endpoint != p.Endpoint || now.Zone != p.Zone {
			t.Errorf("%+v became %+v", p, now)
		}
	}
	if command := strings.Join(grown.Controls[0].Command, " "); !strings.HasSuffix(command, "/secret --set look-back=2s --set grace=3s") {
		t.Error(command)
	}
	if first.SecretKey != grown.SecretKey {
		t.Error("the credentials changed")
	}

	ports := []int{must(net.ResolveTCPAddr("tcp", strings.TrimPrefix(grown.Console, "http://"))).Port}
	for _, p := range grown.processes() {
		peer := must(net.ResolveTCPAddr("tcp", p.Address)).Port
		other := peer + 1
		if p.Endpoint != "" {
			other = must(net.ResolveTCPAddr("tcp", strings.TrimPrefix(p.Endpoint, "http://"))).Port
		}
		ports = append(ports, peer, other, must(net.ResolveTCPAddr("tcp", strings.TrimPrefix(p.Monitor, "http://"))).Port)
	}
	slices.Sort(ports)
	if ports = slices.Compact(ports); len(ports) != PortsFor(7) || ports[0] != 7000 || ports[len(ports)-1] != 7000+PortsFor(7)-1 {
		t.Errorf("the ports overlap or leave their range: %v", ports)
	}
}

func TestSkewIsEvenAndCentred(t *testing.T) {
	c := describe(Options{Dir: t.TempDir(), Servers: 5, Skew: 2 * time.Second})
	for i, offset := range []string{"-1s", "-500ms", "0s", "500ms", "1s"} {
		if !slices.Contains(c.Servers[i].Command, "--clock-offset="+offset) {
			t.Errorf("expected %s in %q", offset, c.Servers[i].Command)
		}
	}
}

func TestBadOptionsAreRefused(t *testing.T) {
	existing := t.TempDir()
	describe(Options{Dir: existing, Servers: 4, Port: 7000})
	for problem, o := range map[string]Options{
		"--servers must": {Dir: t.TempDir(), Servers: 2},
		"--port must":    {Dir: t.TempDir(), Port: 65530},
		"--skew must":    {Dir: t.TempDir(), Skew: -time.Second},
		"cannot shrink":  {Dir: existing, Servers: 3},
		"cannot change":  {Dir: existing, Port: 7001},
	} {
		if _, err := Start(t.Context(), o); err == nil || !strings.Contains(err.Error(), problem) {
			t.Errorf("got %v, expected %q", err, problem)
		}
	}
}

func TestALostSecretIsNotReplaced(t *testing.T) {
	o := Options{Dir: t.TempDir()}
	must(0, os.Remove(describe(o).SecretFile))
	if _, err := must(o.resolve()).prepare(o); err == nil {
		t.Error("an existing cluster got a new secret")
	}
}

func TestStartFailsWithTheLastWordsOfADeadChild(t *testing.T) {
	port, release, err := FreePorts(PortsFor(3))
	must(0, err)
	defer release()
	var started []*Process
	o := Options{Dir: t.TempDir(), Servers: 3, Port: port, Adjust: func(p *Process) {
		p.Command, started = []string{"sleep", "600"}, append(started, p)
		if p.Name == "c2" {
			p.Command = []string{"sh", "-c", "echo starting; echo the disk is on fire >&2; exit 3"}
		}
	}}
	_, err = Start(t.Context(), o)
	if err == nil || !strings.Contains(err.Error(), "c2 ended (exit status 3)") || !strings.HasSuffix(err.Error(), "ends: the disk is on fire") {
		t.Errorf("got %v", err)
	}
	for _, p := range started {
		if syscall.Kill(p.PID, 0) == nil {
			t.Errorf("%s is still running", p.Name)
		}
	}

	defer must(net.Listen("tcp", loopback(port+5))).Close()
	if _, err := Start(t.Context(), o); err == nil || !strings.Contains(err.Error(), loopback(port+5)) {
		t.Errorf("with a port taken: %v", err)
	}
}

func TestReservedPortsAreNotGivenOutTwice(t *testing.T) {
	first, release, err := FreePorts(blockPorts + 1)
	must(0, err)
	defer release()
	for range 3 * blocks {
		other, release, err := FreePorts(1)
		must(0, err)
		release()
		if other == first || other == first+blockPorts {
			t.Fatalf("port %d is in the range from %d", other, first)
		}
	}
}

func TestLoadTakesATypedFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.json")
	must(0, os.WriteFile(path, []byte("\ufeff{\"Secret_File\": \"secret\",\r\n\"controls\": [{\"address\": \"c1:9100\"}]}\r\n"), 0o600))
	c := must(Load(path))
	if c.SecretFile != filepath.Join(filepath.Dir(path), "secret") || !slices.Equal(c.ControlAddresses(), []string{"c1:9100"}) {
		t.Errorf("%+v", c)
	}
}

func TestInitAgainKeepsTheSecret(t *testing.T) {
	dir := t.TempDir()
	initialize := func(controls ...string) (*Cluster, error) {
		_, file, err := Init(dir, controls, []string{"http://s1:9000"}, "")
		if err != nil {
			return nil, err
		}
		return Load(file)
	}
	first, second := must(initialize("a:1")), must(initialize("b:1"))
	if first.SecretKey != second.SecretKey || second.ControlAddresses()[0] != "b:1" {
		t.Errorf("%v became %v, or the credentials changed", first.Controls, second.Controls)
	}
	must(0, os.Remove(first.SecretFile))
	if _, err := initialize("b:1"); err == nil {
		t.Error("an existing cluster got a new secret")
	}
}

func TestInitAgainKeepsTheAuthority(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(t.TempDir())
	must(0, certs.IssueLoopback(CertFiles("."), "ca.pem"))
	if _, _, err := Init(dir, []string{"a:1"}, nil, "misspelt.pem"); err == nil {
		t.Error("a missing authority was taken")
	}
	for _, caFile := range []string{"ca.pem", ""} {
		_, file, err := Init(dir, []string{"a:1"}, nil, caFile)
		must(0, err)
		if got := must(Load(file)).CAFile; got != must(filepath.Abs("ca.pem")) {
			t.Errorf("after --ca-file %q the authority is %q", caFile, got)
		}
	}
}
