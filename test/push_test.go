package test

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/sys/certs"
)

// pushes returns how many have had some outcome, at some servers.
func (c *cluster) pushes(outcome string, servers []string) (total int) {
	line := regexp.MustCompile(`(?m)^baton_pushes_total\{outcome="` + outcome + `"\} (\d+)$`)
	for _, server := range servers {
		_, page := fetch(c.Process(server).Monitor + "/metrics")
		found := line.FindStringSubmatch(page)
		if found == nil {
			c.t.Fatalf("%s counts no pushes", server)
		}
		n, err := strconv.Atoi(found[1])
		must(c.t, err)
		total += n
	}
	return total
}

// awaitPushes repeats an upload until one has had a push with some outcome. The first has no connections, and a busy machine makes pushes late.
func (c *cluster) awaitPushes(outcome string, servers []string, what string, upload func() error) {
	c.t.Helper()
	c.eventually(func() error {
		before := c.pushes(outcome, servers)
		must(c.t, upload())
		if c.pushes(outcome, servers) == before {
			return fmt.Errorf("no push of %s was %s", what, outcome)
		}
		return nil
	})
}

// goUser sends all its calls to one door, and adds tails to its uploads.
func (c *cluster) goUser(door string) user {
	trust, err := certs.Trust(c.CAFile)
	must(c.t, err)
	routing, err := client.New(client.Options{Endpoints: []string{c.Process(door).Endpoint}, AccessKey: c.AccessKey, SecretKey: c.SecretKey, TLS: trust})
	must(c.t, err)
	c.t.Cleanup(routing.Close)
	return user{ctx: c.t.Context(), sdk: s3.New(s3.Options{}, routing.Configure)}
}

func TestEveryKindOfUploadThroughAGatewayIsPushed(t *testing.T) {
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS and versioning=", secure), func(t *testing.T) {
			share(t)
			c := startCluster(t, local.Options{Servers: 4, TLS: secure})
			gateway, servers := c.addGateway(), c.serversBut()
			u, viaGo := c.user(gateway), c.goUser(gateway)
			must(t, u.createBucket("ink"))
			if secure {
				must(t, u.enableVersioning("ink"))
			}
			small, large := content(1, 300_000), content(2, 3<<20+5)
			files := map[string][]byte{"small": small, "large": large, "part": small, "go": small}
			for key, upload := range map[string]func() error{
				"small": func() error { return u.put("ink", "small", small) },
				"large": func() error { return u.put("ink", "large", large) },
				"go":    func() error { return viaGo.put("ink", "go", small) },
				"part": func() error {
					up, err := u.sendParts("ink", "part", small)
					must(t, err)
					return u.complete(up)
				},
			} {
				c.awaitPushes("used", servers, key, upload)
			}
			if !secure { // over TLS, the SDK's own bodies have come in chunks
				root := aws.Credentials{AccessKeyID: c.AccessKey, SecretAccessKey: c.SecretKey}
				for outcome, chunkBytes := range map[string]int{"used": 8 << 10, "refused": 1000} {
					files[outcome] = large
					c.awaitPushes(outcome, servers, "signed chunks", func() error {
						if status, text := c.putInSignedChunks(root, gateway, "ink/"+outcome, large, chunkBytes); status != http.StatusOK {
							return fmt.Errorf("got %d: %s", status, text)
						}
						return nil
					})
				}
			}
			same(t, "the wrong pushes", c.pushes("wrong", servers), 0)
			c.eventually(func() error {
				if sent := c.sentByServers(func() { must(t, u.put("ink", "small", small)) }); sent > uint64(len(small)/2) {
					return fmt.Errorf("servers sent %d bytes for an upload of %d", sent, len(small))
				}
				return nil
			})

			must(t, c.Pause("s1"))
			files["beside"] = large
			c.awaitPushes("used", c.serversBut("s1"), "beside", func() error { return u.put("ink", "beside", large) })
			must(t, c.Resume("s1"))
			c.kill("s2")
			for key, want := range files {
				for _, door := range c.serversBut("s2") {
					must(t, c.user(door).expect("ink", key, want))
				}
			}
		})
	}
}

// The test plays the gateway. Its first upload never gets a tail, and must leave nothing.
func TestAGatewaysUploadIsStoredBeforeItsTailAndSeenOnlyAfter(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u, data := c.user("s1"), content(1, 100_000)
	must(t, u.createBucket("ink"))
	awaitStored := func(want bool) {
		c.eventually(func() error {
			for server, held := range c.piecesByServer() {
				if held >= int64(len(data)) != want {
					return fmt.Errorf("%s has %d bytes of pieces", server, held)
				}
			}
			return nil
		})
	}
	for _, whole := range []bool{false, true} {
		reserved, err := http.DefaultTransport.RoundTrip(c.signed("s1", http.MethodPost, "ink/k?"+extension.ReserveParam, nil))
		must(t, err)
		must(t, reserved.Body.Close())
		r := c.signed("s1", http.MethodPut, "ink/k", bytes.NewReader(append(data, strings.Repeat(" ", extension.TailBytes)...)))
		r.Header.Set(extension.ReservationHeader, reserved.Header.Get(extension.ReservationHeader))
		r.Header.Set(extension.SharedTailHeader, "true")
		r.Header.Set(extension.PlacedHeader, "true")
		var request bytes.Buffer
		must(t, r.Write(&request))
		conn, err := net.Dial("tcp", r.Host)
		must(t, err)
		_, err = conn.Write(request.Next(request.Len() - extension.TailBytes))
		must(t, err)
		awaitStored(true)
		must(t, u.expect("ink", "k", nil))
		if whole {
			_, err = request.WriteTo(conn)
			must(t, err)
			response, err := http.ReadResponse(bufio.NewReader(conn), r)
			must(t, err)
			must(t, response.Body.Close())
			same(t, "the status", response.StatusCode, http.StatusOK)
		}
		must(t, conn.Close())
		awaitStored(whole)
	}
	must(t, u.expect("ink", "k", data))
}
