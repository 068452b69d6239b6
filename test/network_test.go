package test

import (
	endian "encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"baton.example/baton/internal/ops/local"
)

// network puts a TCP proxy in front of every peer port, so that a process can be cut off without root. Each process
// binds hiddenHost, and is known to the others by the address of its proxy. S3 ports are left alone: users still reach
// a server that is cut off, which is when it is most tempted to answer from its own disk.
type network struct {
	t   *testing.T
	cut atomic.Pointer[cut] // set once
}

const hiddenHost = "127.0.0.2"

// cut holds bytes back until it heals, as a broken link under TCP does. So old messages arrive afterwards.
type cut struct {
	victim     string
	pid        int
	deaf, mute bool
	// only has the ids of the processes that the victim is cut off from, by name. Nil means everyone.
	only map[string]func() int

	healed           chan struct{}
	heldFrom, heldTo atomic.Bool // a connection that the victim dialled, and one that it accepted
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
		listener, err := net.Listen("tcp4", at(public.Addr().String(), port))
		must(n.t, err)
		n.t.Cleanup(func() { _ = listener.Close() })
		go n.accept(listener, p.Name, at(hiddenHost, port))
	}
}

// partition returns a function that heals the cut, and fails the test unless it held up calls in both directions.
func (n *network) partition(c *cut) (heal func()) {
	c.healed = make(chan struct{})
	n.cut.Store(c)
	return func() {
		close(c.healed)
		if !c.heldFrom.Load() || !c.heldTo.Load() {
			n.t.Errorf("the partition held up calls from the victim: %v; to it: %v", c.heldFrom.Load(), c.heldTo.Load())
		}
	}
}

// link is one connection through a proxy.
type link struct {
	callee      string
	victimCalls func() bool // only once there is a cut
	farCalls    func() bool // likewise, for one of the cut's only
}

func (n *network) accept(listener net.Listener, name, hidden string) {
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		callee, err := net.Dial("tcp", hidden)
		if err != nil {
			_ = caller.Close()
			continue
		}
		socket, _ := farSocket(caller) // a caller that has already gone is nobody; partition notices if all are
		l := link{callee: name, victimCalls: sync.OnceValue(func() bool { return holds(n.cut.Load().pid, socket) })}
		l.farCalls = sync.OnceValue(func() bool { return n.cut.Load().isFar(socket) })
		go n.pump(l, caller, callee, true)
		go n.pump(l, callee, caller, false)
	}
}

func (n *network) pump(l link, from, to net.Conn, toCallee bool) {
	defer func() { _ = to.Close() }()
	buffer := make([]byte, 32<<10)
	for {
		size, err := from.Read(buffer)
		if c := n.cut.Load(); c != nil {
			c.awaitPassage(l, toCallee)
		}
		if _, writeErr := to.Write(buffer[:size]); err != nil || writeErr != nil {
			return
		}
	}
}

func (c *cut) awaitPassage(l link, toCallee bool) {
	victimCalls := l.victimCalls()
	fromVictim := victimCalls == toCallee
	if victimCalls == (l.callee == c.victim) || fromVictim && !c.mute || !fromVictim && !c.deaf {
		return
	}
	if _, far := c.only[l.callee]; c.only != nil && !far && !l.farCalls() {
		return
	}
	if victimCalls {
		c.heldFrom.Store(true)
	} else {
		c.heldTo.Store(true)
	}
	<-c.healed
}

func (c *cut) isFar(socket uint32) bool {
	for _, pid := range c.only {
		if holds(pid(), socket) {
			return true
		}
	}
	return false
}

// farSocket returns the inode of the other end of a loopback connection, which is the only thing that tells callers
// apart. It asks sock_diag(7) for that one socket, because reading /proc/net/tcp takes seconds on a busy machine.
func farSocket(conn net.Conn) (uint32, error) {
	const sockDiagByFamily, requestSize, inodeOffset = 20, 72, 84
	far, near := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	m := make([]byte, 1024)
	endian.NativeEndian.PutUint32(m[0:], requestSize)
	endian.NativeEndian.PutUint16(m[4:], sockDiagByFamily)
	endian.NativeEndian.PutUint16(m[6:], syscall.NLM_F_REQUEST)
	m[16], m[17] = syscall.AF_INET, syscall.IPPROTO_TCP
	endian.BigEndian.PutUint16(m[24:], uint16(far.Port))
	endian.BigEndian.PutUint16(m[26:], uint16(near.Port))
	copy(m[28:], far.IP.To4())
	copy(m[44:], near.IP.To4())
	endian.NativeEndian.PutUint64(m[64:], 1<<64-1) // any cookie

	fd, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, syscall.NETLINK_INET_DIAG)
	if err != nil {
		return 0, err
	}
	defer func() { _ = syscall.Close(fd) }()
	if _, err = syscall.Write(fd, m[:requestSize]); err == nil {
		_, err = syscall.Read(fd, m)
	}
	if err != nil || endian.NativeEndian.Uint16(m[4:]) != sockDiagByFamily {
		return 0, errors.Join(err, errors.New("no such socket"))
	}
	return endian.NativeEndian.Uint32(m[inodeOffset:]), nil
}

// holds reports whether a process has a socket open.
func holds(pid int, socket uint32) bool {
	dir := fmt.Sprintf("/proc/%d/fd/", pid)
	files, _ := os.ReadDir(dir)
	return slices.ContainsFunc(files, func(f os.DirEntry) bool {
		target, _ := os.Readlink(dir + f.Name())
		return target == fmt.Sprintf("socket:[%d]", socket)
	})
}
