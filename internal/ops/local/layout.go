package local

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The defaults for a new cluster.
const (
	DefaultServers = 6
	DefaultPort    = 9000
)

const (
	minServers = 3
	maxServers = 1000
	controls   = 3
	zones      = 3
)

// Options describe a cluster. When Dir already holds one, a zero Servers or Port means the one that it has.
type Options struct {
	Binary  string // the baton program
	Dir     string
	Servers int // more than Dir has adds servers
	Port    int // the first of PortsFor(Servers) ports
	Skew    time.Duration
	TLS     bool // on the S3 ports, in this run and later ones
	// AccessLog has each server write Dir/SERVER.access.log, in this run.
	AccessLog bool
	// Plain leaves the directories that this run creates unencrypted.
	Plain bool
	// Settings are NAME=VALUE. Those of earlier runs in Dir stay unless they are named again.
	Settings []string
	// Adjust, if set, may change each process before it first starts.
	Adjust func(*Process)
	// Died, if set, is told of each child that ends by itself once the cluster has started.
	Died func(error)
}

// PortsFor returns how many consecutive ports a cluster uses.
func PortsFor(servers int) int { return 3*(servers+controls) + 1 }

// layout is what makes a reopened cluster the same cluster. The config holds addresses, so they never change.
//
// The first servers' S3 ports are consecutive from Port, and so are their peer ports after those.
// Each control member then takes two. The monitoring ports of all these follow, and the console's.
// Each added server takes the next three.
type layout struct {
	Format   int      `json:"format"`
	Port     int      `json:"port"`
	First    int      `json:"first_servers"`
	Servers  int      `json:"servers"`
	TLS      bool     `json:"tls,omitempty"`
	Settings []string `json:"settings,omitempty"`
}

func layoutPath(dir string) string { return filepath.Join(dir, "layout.json") }

// resolve combines the options with what Dir holds, and checks them. It changes nothing.
func (o Options) resolve() (*layout, error) {
	servers := cmp.Or(o.Servers, DefaultServers)
	l := &layout{Format: format, Port: cmp.Or(o.Port, DefaultPort), First: servers, Servers: servers}
	if err := readJSON(layoutPath(o.Dir), l); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	servers = cmp.Or(o.Servers, l.Servers)
	switch {
	case l.Format != format:
		return nil, fmt.Errorf("%s has format %d, and this build reads %d", layoutPath(o.Dir), l.Format, format)
	case servers < minServers || servers > maxServers:
		return nil, fmt.Errorf("--servers must be from %d to %d", minServers, maxServers)
	case servers < l.Servers:
		return nil, fmt.Errorf("the cluster in %s has %d servers, and --servers cannot shrink it", o.Dir, l.Servers)
	case o.Port != 0 && o.Port != l.Port:
		return nil, fmt.Errorf("the cluster in %s uses --port %d, which cannot change", o.Dir, l.Port)
	case l.Port < 1 || l.Port > 1<<16-PortsFor(servers):
		return nil, fmt.Errorf("--port must be from 1 to %d for %d servers", 1<<16-PortsFor(servers), servers)
	case o.Skew < 0:
		return nil, errors.New("--skew must not be negative")
	}
	l.Servers, l.TLS = servers, l.TLS || o.TLS
	for _, setting := range o.Settings {
		name, _, _ := strings.Cut(setting, "=")
		l.Settings = append(slices.DeleteFunc(l.Settings, func(old string) bool { return strings.HasPrefix(old, name+"=") }), setting)
	}
	return l, nil
}

// prepare fills Dir with all that the commands need, and describes the processes.
func (l *layout) prepare(o Options) (*Cluster, error) {
	c := l.describe(o)
	if err := c.takeSecret(c.SecretFile, !exists(layoutPath(o.Dir))); err != nil {
		return nil, err
	}
	if err := c.issueCertificates(o.Dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(o.Dir, "logs"), 0o700); err != nil {
		return nil, err
	}
	return c, writeJSON(layoutPath(o.Dir), l)
}

func (l *layout) describe(o Options) *Cluster {
	c := &Cluster{Format: format, SecretFile: filepath.Join(o.Dir, secretName)}
	c.Console = "http://" + loopback(l.Port+PortsFor(l.First)-1)
	process := func(name string, port, monitor int) Process {
		return Process{
			Name: name, Address: loopback(port), Monitor: "http://" + loopback(monitor),
			Dir: filepath.Join(o.Dir, name), Log: filepath.Join(o.Dir, "logs", name+".log"),
		}
	}
	monitors := l.Port + 2*(l.First+controls)
	for i := range controls {
		c.Controls = append(c.Controls, process("c"+strconv.Itoa(i+1), l.Port+2*(l.First+i), monitors+l.First+i))
	}
	common := func(p Process) []string {
		flags := []string{
			"--monitor-listen", strings.TrimPrefix(p.Monitor, "http://"),
			"--controls", strings.Join(c.ControlAddresses(), ","), "--secret-file", c.SecretFile,
		}
		if o.Plain {
			flags = append(flags, "--plain")
		}
		return flags
	}
	for i := range l.Servers {
		s3, peer, monitor := l.Port+i, l.Port+l.First+i, monitors+i
		if i >= l.First {
			s3, peer, monitor = l.Port+PortsFor(i), l.Port+PortsFor(i)+1, l.Port+PortsFor(i)+2
		}
		p := process("s"+strconv.Itoa(i+1), peer, monitor)
		p.Zone, p.Endpoint = "z"+strconv.Itoa(i%zones+1), "http://"+loopback(s3)
		p.Command = append([]string{
			o.Binary, "server", "--name", p.Name, "--zone", p.Zone, "--dir", p.Dir, "--listen", loopback(s3), "--peer-listen", p.Address,
			"--stop-notice", "1s",
		}, common(p)...)
		if o.AccessLog {
			p.Command = append(p.Command, "--access-log", p.Dir+".access.log")
		}
		if o.Skew > 0 {
			offset := time.Duration(float64(o.Skew) * (float64(i)/float64(l.Servers-1) - 0.5))
			p.Command = append(p.Command, "--clock-offset="+offset.Round(time.Microsecond).String())
		}
		c.Servers = append(c.Servers, p)
	}
	if l.TLS {
		c.useTLS(o.Dir)
	}
	for i := range c.Controls {
		p := &c.Controls[i]
		p.Command = append([]string{
			o.Binary, "control", "--dir", p.Dir, "--listen", p.Address, "--witnesses", strings.Join(addresses(c.Servers), ","),
		}, common(*p)...)
		for _, setting := range l.Settings {
			p.Command = append(p.Command, "--set", setting)
		}
	}
	return c
}
