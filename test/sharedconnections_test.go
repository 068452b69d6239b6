//go:build faults

package test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/wire"
)

// awaitSharing saves and opens files of the bucket ink through a gateway until it has at least so many shared connections, or none if that is 0.
func (c *cluster) awaitSharing(gateway string, least int) {
	c.t.Helper()
	u, round := c.user(gateway), 0
	c.eventually(func() error {
		round++
		key, body := fmt.Sprint("file-", round), content(round, 100_000)
		must(c.t, u.put("ink", key, body))
		must(c.t, u.expect("ink", key, body))
		if n := c.gatewayMetric(gateway, "shared_connections"); n < least || least == 0 && n > 0 {
			return fmt.Errorf("%s has %d shared connections", gateway, n)
		}
		return nil
	})
}

// Each server stops in turn while a download's client stalls. Its file has been replaced, so no other could send the rest.
func TestAServerThatStopsFinishesADownloadOnASharedConnection(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3, TLS: true})
	gateway, large := c.addGateway(), content(1, 24<<20)
	must(t, c.user(gateway).createBucket("ink"))
	for _, server := range c.serversBut() {
		c.awaitSharing(gateway, 3)
		must(t, c.user(gateway).put("ink", "large", large))
		r := c.signed(gateway, http.MethodGet, "ink/large", nil)
		conn := c.dialTLS(r.Host)
		must(t, r.Write(conn))
		response, err := http.ReadResponse(bufio.NewReader(conn), r)
		must(t, err)
		must(t, c.user(gateway).put("ink", "large", nil))
		stopped := make(chan error, 1)
		go func() { stopped <- c.Terminate(server) }()
		c.eventually(func() error {
			if conn, err := net.Dial("tcp", strings.TrimPrefix(c.Process(server).Endpoint, "https://")); err == nil {
				return errors.Join(errors.New("the port is still open"), conn.Close())
			}
			return nil
		})
		got, err := io.ReadAll(response.Body)
		must(t, errors.Join(err, response.Body.Close(), <-stopped))
		if !bytes.Equal(got, large) {
			t.Errorf("the download beside the stop of %s has other bytes", server)
		}
		c.restart(server)
	}
}

func TestAGatewaySharesConnectionsFromFormat7UntilItsKeyIsRevoked(t *testing.T) {
	share(t)
	old := buildRelease(t, release6)
	c := startCluster(t, local.Options{Servers: 3, Adjust: func(p *local.Process) { p.Command[0] = old }})
	key := askWith[keyPair](c, old, "key", "create", "gw", "--gateway")
	gateway, err := c.AddGateway(t.Context(), binary, c.gatewayFile(key))
	must(t, err)
	must(t, c.user(gateway).createBucket("ink"))
	c.awaitSharing(gateway, 0)

	c.switchTo(binary, c.controls()...)
	c.switchTo(binary, "s1", "s2")
	for range 10 {
		c.awaitSharing(gateway, 0)
	}
	c.switchTo(binary, "s3")
	c.awaitFormat(format.Seven)
	c.awaitSharing(gateway, 3)
	c.awaitPushes("used", c.serversBut(), "a file", func() error { return c.user(gateway).put("ink", "pushed", content(1, 100_000)) })

	ask[any](c, "key", "revoke", key.AccessKey)
	c.awaitSharing(gateway, 0)
}

// A server that believed the client would wait for the pushes, and then call them wasted.
func TestNoClientCanClaimPushesEvenThroughAnOldGateway(t *testing.T) {
	share(t)
	old := buildRelease(t, release6)
	c := startCluster(t, local.Options{Servers: 3})
	c.awaitFormat(format.Newest)
	gateway, err := c.AddGateway(t.Context(), old, c.gatewayFile(ask[keyPair](c, "key", "create", "old", "--gateway")))
	must(t, err)
	must(t, c.user("s1").createBucket("ink"))
	name := wire.NewPushName(1, 1).String()
	for _, door := range []string{"s1", gateway} {
		for _, claim := range [][]string{{name}, {"forged", name}} {
			r := c.signed(door, http.MethodPut, "ink/k", strings.NewReader(strings.Repeat("x", 100_000)))
			r.Header[extension.ViaHeader], r.Header[extension.PushHeader] = claim, []string{name}
			response, err := http.DefaultClient.Do(r)
			must(t, err)
			must(t, response.Body.Close())
			if response.StatusCode != http.StatusOK || response.Header[extension.PushHeader] != nil {
				t.Errorf("%s answered %s, with %v", door, response.Status, response.Header)
			}
		}
	}
}
