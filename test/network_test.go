package test

import (
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"baton.example/baton/internal/local"
)

// network puts a TCP proxy in front of every peer port, so that a process can be cut off without root. Each process
// binds hiddenHost, and is known to the others by the address of its proxy. S3 ports are left alone: users still reach
// a server that is cut off, which is when it is most tempted to answer from its own disk.
type network struct {
	t *testing.T

	mu      sync.Mutex
	changed *sync.Cond
	cut     cut
	held    map[bool]int // the writes that were held back, by whether the victim had dialled

	// The local ports of the victim's connections, as of looked.
	ports  map[uint16]bool
	looked time.Time
}

const hiddenHost = "127.0.0.2"

// cut holds bytes back until it ends, as a broken link under TCP does. So old messages arrive after it heals.
type cut struct {
	victim     string
	pid        int
	deaf, mute bool
}

func newNetwork(t *testing.T) *network {
	n := &network{t: t, held: map[bool]int{}}
	n.changed = sync.NewCond(&n.mu)
	t.Cleanup(func() { n.set(cut{}) })
	return n
}

// adopt is a local.Options.Adjust.
func (n *network) adopt(p *local.Process) {
	public := netip.MustParseAddrPort(p.Address)
	flag, ports := "--peer-listen", []uint16{public.Port()}
	if p.Endpoint == "" {
		flag, ports = "--listen", append(ports, public.Port()+1) // the second is for consensus
	}
	at := func(host string, port uint16) string { return net.JoinHostPort(host, strconv.Itoa(int(port))) }
	p.Command[slices.Index(p.Command, flag)+1] = at(hiddenHost, public.Port())
	p.Command = append(p.Command, "--advertise", public.Addr().String())
	for _, port := range ports {
		listener, err := net.Listen("tcp", at(public.Addr().String(), port))
		must(n.t, err)
		n.t.Cleanup(func() { _ = listener.Close() })
		go n.accept(listener, p.Name, at(hiddenHost, port))
	}
}

func (n *network) set(c cut) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut, n.looked = c, time.Time{}
	n.changed.Broadcast()
}

// heal ends the cut, and fails the test unless it held up calls both to and from the victim.
func (n *network) heal() {
	n.t.Helper()
	n.set(cut{})
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.held[true] == 0 || n.held[false] == 0 {
		n.t.Errorf("the partition held up %d of the victim's connections and %d to it", n.held[true], n.held[false])
	}
}

// link is one connection through a proxy.
type link struct {
	callee     string
	callerPort uint16
	opened     time.Time
}

func (n *network) accept(listener net.Listener, name, hidden string) {
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		l := link{callee: name, callerPort: netip.MustParseAddrPort(caller.RemoteAddr().String()).Port(), opened: time.Now()}
		callee, err := net.Dial("tcp", hidden)
		if err != nil {
			_ = caller.Close()
			continue
		}
		go n.pump(l, caller, callee, true)
		go n.pump(l, callee, caller, false)
	}
}

func (n *network) pump(l link, from, to net.Conn, toCallee bool) {
	defer func() { _ = to.Close() }()
	buffer := make([]byte, 64<<10)
	for {
		size, err := from.Read(buffer)
		n.awaitPassage(l, toCallee)
		if _, writeErr := to.Write(buffer[:size]); err != nil || writeErr != nil {
			return
		}
	}
}

func (n *network) awaitPassage(l link, toCallee bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.cut.victim != "" {
		victimCalls := n.victimDialled(l)
		if !victimCalls && l.callee != n.cut.victim {
			return
		}
		if fromVictim := victimCalls == toCallee; fromVictim && !n.cut.mute || !fromVictim && !n.cut.deaf {
			return
		}
		n.held[victimCalls]++
		n.changed.Wait()
	}
}

// victimDialled asks the kernel whose socket is at the other end, because every caller has the same address.
func (n *network) victimDialled(l link) bool {
	if n.looked.Before(l.opened) && l.callee != n.cut.victim {
		var err error
		n.looked = time.Now()
		if n.ports, err = localPorts(n.cut.pid); err != nil {
			n.t.Error(err)
		}
	}
	return l.callee != n.cut.victim && n.ports[l.callerPort]
}

func localPorts(pid int) (map[uint16]bool, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	process, err := proc.Proc(pid)
	if err != nil {
		return nil, err
	}
	targets, err := process.FileDescriptorTargets()
	if err != nil {
		return nil, err
	}
	inodes := map[string]bool{}
	for _, target := range targets {
		inodes[strings.Trim(strings.TrimPrefix(target, "socket:"), "[]")] = true
	}
	sockets, err := proc.NetTCP()
	ports := map[uint16]bool{}
	for _, s := range sockets {
		if inodes[strconv.FormatUint(s.Inode, 10)] {
			ports[uint16(s.LocalPort)] = true
		}
	}
	return ports, err
}
