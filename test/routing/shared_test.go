package routing

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/gateway"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/mux"
	frontend "baton.example/baton/internal/s3"
	"baton.example/baton/internal/sys/connlimit"
)

// newKey returns the id of a new key, which may be a gateway's.
func (c *cluster) newKey(forGateway bool) config.KeyID {
	next := c.backend.Config().Version + 1
	key := config.Key{ID: config.KeyID{Token: uint64(next), Born: next}, ReadsRoutes: forGateway, Admin: !forGateway}
	c.backend.Change(func(*config.Config) config.Delta { return config.Delta{CreateKeys: []config.Key{key}} })
	return key.ID
}

func (c *cluster) revoke(id config.KeyID) {
	c.backend.Change(func(*config.Config) config.Delta { return config.Delta{RevokeKeys: []config.KeyID{id}} })
}

func sharedBy(id config.KeyID) *gateway.Shared {
	return gateway.NewShared(gateway.NewTransport(nil), id.String(), secretOf(id.String()), 64<<20)
}

// cameShared is for a request at a server.
func cameShared(w http.ResponseWriter) bool {
	_, own := w.(http.Hijacker)
	return !own
}

// onBothPaths runs a test of a gateway's reads with servers that share connections, and with servers that refuse to.
func onBothPaths(t *testing.T, name string, test func(*testing.T, *cluster)) {
	for path, refuses := range map[string]bool{"shared": false, "unshared": true} {
		t.Run(name+", "+path, func(t *testing.T) {
			c := startWithoutHedges(t)
			c.refusesToShare.Store(refuses)
			test(t, c)
			if shared := c.sharedCalls.Load(); refuses != (shared == 0) {
				t.Errorf("%d calls came over shared connections", shared)
			}
		})
	}
}

func TestAGatewaySharesAConnectionForReadsAndReservationsAndNoneForWrites(t *testing.T) {
	c := startWithoutHedges(t)
	_, url := c.stock(gateway.MaxKept)
	var mu sync.Mutex
	from := map[int][]string{}
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if write := isWrite(r) && r.Method != http.MethodHead; r.Header[extension.ViaHeader] != nil && cameShared(w) == write {
			t.Errorf("%s %s came the wrong way", r.Method, r.URL)
		}
		mu.Lock()
		if cameShared(w) && !slices.Contains(from[id], r.RemoteAddr) {
			from[id] = append(from[id], r.RemoteAddr)
		}
		mu.Unlock()
		front.ServeHTTP(w, r)
	})
	var calls sync.WaitGroup
	for i := range 20 {
		calls.Go(func() {
			file := fmt.Sprint(url, "/", bucket, "/", i)
			c.answers(c.signed(http.MethodPut, file, strings.NewReader("text")), http.StatusOK)
			c.answers(c.signed(http.MethodGet, file, nil), http.StatusOK)
			c.answers(c.signed(http.MethodHead, file, nil), http.StatusOK)
			c.answers(c.signed(http.MethodDelete, file, nil), http.StatusNoContent)
		})
	}
	calls.Wait()
	mu.Lock()
	defer mu.Unlock()
	for id, addresses := range from {
		if len(addresses) > 3 { // a machine that stalls may have one retired
			t.Errorf("server %d has had the shared connections %v", id, addresses)
		}
	}
}

// handshake is a gateway's end of one.
type handshake struct {
	*cluster
	conn    net.Conn
	answers *bufio.Reader
}

func (c *cluster) dial(address string) handshake {
	conn, err := net.Dial("tcp", address)
	c.must(err)
	c.Cleanup(func() { _ = conn.Close() })
	return handshake{c, conn, bufio.NewReader(conn)}
}

func (h handshake) ask(more string) (int, http.Header) {
	_, err := fmt.Fprintf(h.conn, "GET %s HTTP/1.1\r\nHost: localhost\r\nUpgrade: %s\r\n%s\r\n", mux.Path, mux.Protocol, more)
	h.must(err)
	response, err := http.ReadResponse(h.answers, nil)
	h.must(err)
	h.must(response.Body.Close())
	return response.StatusCode, response.Header
}

// proof asks for a challenge, and returns the line that answers it.
func (h handshake) proof(accessKey, secretKey, cluster string) string {
	_, header := h.ask("")
	return mux.ProofHeader + ": " + accessKey + " " + mux.Proof(secretKey, cluster, header.Get(mux.ChallengeHeader), h.conn) + "\r\n"
}

func TestOnlyAFreshProofOfAGatewaysKeyForThisClusterGetsASharedConnection(t *testing.T) {
	c := startWithoutHedges(t)
	c.identify()
	id, admin, revoked := c.newKey(true).String(), c.newKey(false).String(), c.newKey(true)
	c.revoke(revoked)
	address := c.servers[0].Listener.Addr().String()
	first := c.dial(address)
	recorded := first.proof(id, secretOf(id), "1")
	if status, _ := first.ask(recorded); status != http.StatusSwitchingProtocols {
		t.Fatalf("a right proof got %d", status)
	}
	for name, proof := range map[string]func(handshake) string{
		"a replay":                     func(h handshake) string { h.ask(""); return recorded },
		"a replay with no challenge":   func(handshake) string { return recorded },
		"an empty proof":               func(handshake) string { return mux.ProofHeader + ": " + id + "\r\n" },
		"another connection's":         func(h handshake) string { h.ask(""); return c.dial(address).proof(id, secretOf(id), "1") },
		"one for another cluster":      func(h handshake) string { return h.proof(id, secretOf(id), "2") },
		"a wrong secret":               func(h handshake) string { return h.proof(id, "guess", "1") },
		"an admin's key":               func(h handshake) string { return h.proof(admin, secretOf(admin), "1") },
		"the root's key":               func(h handshake) string { return h.proof("access", "secret", "1") },
		"a revoked key":                func(h handshake) string { return h.proof(revoked.String(), secretOf(revoked.String()), "1") },
		"one that a gateway passes on": func(h handshake) string { return h.proof(id, secretOf(id), "1") + extension.ViaHeader + ": x\r\n" },
		"a second try": func(h handshake) string {
			right := h.proof(id, secretOf(id), "1")
			h.ask(recorded)
			return right
		},
	} {
		h := c.dial(address)
		if status, _ := h.ask(proof(h)); status == http.StatusSwitchingProtocols {
			t.Errorf("%s is taken", name)
		}
	}
}

// probe sends a request that names a cluster, and reports whether it has left a shared connection.
func (c *cluster) probe(shared *gateway.Shared, url, cluster string) bool {
	r, err := http.NewRequestWithContext(c.Context(), http.MethodGet, url+extension.ReadyPath, nil)
	c.must(err)
	r.Header.Set(extension.ClusterHeader, cluster)
	response, err := shared.RoundTrip(r)
	c.must(err)
	c.must(response.Body.Close())
	return shared.Connections() > 0
}

func TestAGatewayGivesAnotherClusterNoProof(t *testing.T) {
	c := startWithoutHedges(t)
	c.identify()
	shared := sharedBy(c.newKey(true))
	if !c.probe(shared, c.servers[0].URL, "1") {
		t.Fatal("its own cluster shares no connection")
	}
	c.probe(shared, c.servers[0].URL, "2")
	c.eventually("it has no connection to the cluster that it has left", func() bool { return shared.Connections() == 0 })
}

// Whatever a proxy or an older server makes of the handshake, the call is served, and the next asks for no upgrade.
func TestAGatewayThatIsRefusedGoesOnAsBefore(t *testing.T) {
	c := startWithoutHedges(t)
	id := c.newKey(true)
	for name, refuse := range map[string]fault{
		"200": answer(http.StatusOK), "101": answer(http.StatusSwitchingProtocols),
		"a page":  func(_ int, w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) },
		"a reset": func(int, http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) },
	} {
		var asked atomic.Int64
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header["Upgrade"] != nil {
				asked.Add(1)
				refuse(0, w, r, nil)
			}
		}))
		shared := sharedBy(id)
		for range 10 {
			if c.probe(shared, proxy.URL, "") {
				t.Errorf("%s: it has a shared connection", name)
			}
		}
		if asked.Load() > 3 { // it asks again after some seconds
			t.Errorf("%s: it has asked %d times", name, asked.Load())
		}
		proxy.Close()
	}
}

func TestAGatewayWhoseKeyIsRevokedLosesItsConnectionsAndFailsNoCall(t *testing.T) {
	c := startWithoutHedges(t)
	id := c.newKey(true)
	shared := sharedBy(id)
	file := c.serve(c.newGatewayOn(shared, gateway.MaxKept)) + "/" + bucket + "/k"
	for _, s := range c.servers {
		c.probe(shared, s.URL, "")
	}
	before := c.sharedCalls.Load()
	c.revoke(id)
	c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if cameShared(w) && r.Header[extension.ViaHeader] != nil {
			t.Errorf("%s came over a shared connection", r.URL)
		}
		front.ServeHTTP(w, r)
	})
	for range 10 {
		c.answers(c.signed(http.MethodGet, file, nil), http.StatusOK)
		c.answers(c.signed(http.MethodPut, file, strings.NewReader("new")), http.StatusOK)
	}
	if before == 0 {
		t.Error("it never shared a connection")
	}
}

// Every call is in the same connection when that breaks.
func TestCallsOutlastTheirSharedConnection(t *testing.T) {
	c := startWithoutHedges(t)
	large := strings.Repeat("0123456789a", 2<<20)
	c.must(c.put("large", strings.NewReader(large)))
	_, url := c.stock(gateway.MaxKept)
	download, err := http.DefaultTransport.RoundTrip(c.signed(http.MethodGet, url+"/"+bucket+"/large", nil))
	c.must(err)
	defer func() { _ = download.Body.Close() }()
	victim := c.arrived(http.MethodGet)[0].id
	var calls sync.WaitGroup
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if id == victim && cameShared(w) {
			c.breakSharedConnections(victim)
		}
		front.ServeHTTP(w, r)
	})
	for i := range 20 {
		calls.Go(func() {
			c.answers(c.signed(http.MethodPut, fmt.Sprint(url, "/", bucket, "/", i), strings.NewReader("text")), http.StatusOK)
			c.answers(c.signed(http.MethodGet, url+"/"+bucket+"/k", nil), http.StatusOK)
		})
	}
	calls.Wait()
	c.breakSharedConnections(victim)
	if got, err := io.ReadAll(download.Body); err != nil || string(got) != large {
		t.Errorf("the download got %d bytes, %v", len(got), err)
	}
}

// limited serves the first server's handler at an address of its own, with a limit on connections.
func (c *cluster) limited(limit int) (address string) {
	server := &http.Server{Handler: c.servers[0].Config.Handler, ConnContext: c.servers[0].Config.ConnContext}
	listener := connlimit.Listener(server, httptest.NewUnstartedServer(nil).Listener, limit)
	go func() { _ = server.Serve(frontend.Corkable(listener)) }()
	c.Cleanup(func() { _ = server.Close() })
	return listener.Addr().String()
}

// If a shared connection did not count, the server would not know that it is full, and would close no idle one.
func TestASharedConnectionCountsAmongAServers(t *testing.T) {
	c := startWithoutHedges(t)
	const limit = 4
	address, id := c.limited(limit), c.newKey(true).String()
	h := c.dial(address)
	if status, _ := h.ask(h.proof(id, secretOf(id), "")); status != http.StatusSwitchingProtocols {
		t.Fatalf("the upgrade got %d", status)
	}
	ends := make(chan error, limit)
	for range limit - 1 {
		idle := c.dial(address)
		c.must(idle.conn.SetReadDeadline(time.Now().Add(15 * time.Second))) // it may wait for a header for 20 s
		go func() {
			_, err := idle.answers.ReadByte()
			ends <- err
		}()
	}
	if os.IsTimeout(<-ends) { // once the oldest is closed the server has room, so the others may stay
		t.Error("no idle connection is closed")
	}
}

func TestStrangersWhoStallPublicDownloadsOnASharedConnectionLockNoKeyOut(t *testing.T) {
	c := startWithoutHedges(t)
	const limit = 8
	const policy = `{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::files/film"}}`
	c.answers(c.signed(http.MethodPut, c.servers[0].URL+"/files?policy", strings.NewReader(policy)), http.StatusNoContent)
	c.must(c.put("film", strings.NewReader(strings.Repeat("x", 16<<20))))
	url, shared := "http://"+c.limited(limit)+"/files/", sharedBy(c.newKey(true))
	for range 2 * limit {
		r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"film", nil)
		c.must(err)
		if response, err := shared.RoundTrip(r); err == nil {
			t.Cleanup(func() { _ = response.Body.Close() })
		}
	}
	response, err := shared.RoundTrip(c.signed(http.MethodHead, url+"k", nil))
	c.must(err)
	c.must(response.Body.Close())
	if response.StatusCode != http.StatusOK {
		t.Errorf("a key got %s", response.Status)
	}
	if c.sharedCalls.Load() <= limit/2 {
		t.Errorf("%d calls came over a shared connection", c.sharedCalls.Load())
	}
}

// On a shared connection, the rest of such a file would stay with its server until the client had read the start.
func TestASmallDownloadThatFindsNoMemoryGetsAConnectionOfItsOwn(t *testing.T) {
	for memory, wantShared := range map[int64]bool{gateway.MaxKept: true, 0: false} {
		t.Run(fmt.Sprint(memory), func(t *testing.T) {
			c, content := startWithoutHedges(t), strings.Repeat("x", 300_000)
			c.must(c.put("k", strings.NewReader(content)))
			sdk, _ := c.stock(memory)
			var lastShared atomic.Bool
			c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
				if strings.HasSuffix(r.URL.Path, "/k") {
					lastShared.Store(cameShared(w))
				}
				front.ServeHTTP(w, r)
			})
			file, err := sdk.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: new("k")})
			c.must(err)
			got, err := io.ReadAll(file.Body)
			c.must(errors.Join(err, file.Body.Close()))
			if string(got) != content || lastShared.Load() != wantShared {
				t.Errorf("%d bytes have come; on a shared connection: %t", len(got), lastShared.Load())
			}
		})
	}
}
