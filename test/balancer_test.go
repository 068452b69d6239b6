//go:build awscli

package test

import (
	"io"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
)

// balancer is one client's TCP load balancer. It sends the client to one server, and holds it up in the middle of
// an upload until that server has been killed. From then on it deals connections out among the others.
type balancer struct {
	endpoint string
	first    string
	others   []string
	turn     atomic.Int64

	sent   atomic.Int64
	held   func() // called once the client is held up
	killed <-chan struct{}
}

// holdAfter is how much a client sends before it is held up. It falls inside its first large file or pack.
const holdAfter = 6 << 20

func (c *cluster) startBalancer(victim string, held func(), killed <-chan struct{}) *balancer {
	address := func(name string) *url.URL {
		u, err := url.Parse(c.Process(name).Endpoint)
		must(c.t, err)
		return u
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(c.t, err)
	c.t.Cleanup(func() { _ = listener.Close() })
	b := &balancer{
		endpoint: address(victim).Scheme + "://" + listener.Addr().String(), first: address(victim).Host,
		held: sync.OnceFunc(held), killed: killed,
	}
	for _, name := range c.serversBut(victim) {
		b.others = append(b.others, address(name).Host)
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go b.relay(conn)
		}
	}()
	return b
}

func (b *balancer) relay(client net.Conn) {
	defer func() { _ = client.Close() }()
	to := b.first
	if b.sent.Load() > holdAfter {
		<-b.killed
		to = b.others[int(b.turn.Add(1))%len(b.others)]
	}
	server, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(server, io.TeeReader(client, b))
		_ = server.Close()
	}()
	_, _ = io.Copy(client, server)
}

// Write counts what the client sends.
func (b *balancer) Write(p []byte) (int, error) {
	if b.sent.Add(int64(len(p))) > holdAfter {
		b.held()
		<-b.killed
	}
	return len(p), nil
}
