package test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
)

// severable is a transport whose bodies of whole files break off once it is told so.
type severable struct{ severed chan struct{} }

func (s severable) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(r)
	if err == nil && response.StatusCode == http.StatusOK && response.Header["Etag"] != nil {
		response.Body = severableBody{response.Body, s.severed}
	}
	return response, err
}

type severableBody struct {
	io.ReadCloser
	severed chan struct{}
}

func (b severableBody) Read(p []byte) (int, error) {
	select {
	case <-b.severed:
		return 0, errors.New("the connection is reset")
	default:
		return b.ReadCloser.Read(p)
	}
}

func TestADownloadOfANullVersionGoesOnWhileThatIsKept(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u, content := c.user("s1"), bytes.Repeat([]byte("0123456789"), 150_000)
	save := func(key string) string {
		id, err := u.putVersion("ink", key, []byte("later"))
		must(t, err)
		return id
	}
	changes := map[string]func(){
		"saved":  func() { save("saved") },
		"undone": func() { must(t, u.removeVersion("ink", "undone", save("undone"))) },
	}
	must(t, u.createBucket("ink"))
	for key := range changes {
		must(t, u.put("ink", key, content))
	}
	must(t, u.enableVersioning("ink"))
	for key, change := range changes {
		link := severable{make(chan struct{})}
		routing, err := client.New(client.Options{Endpoints: c.Endpoints(), AccessKey: c.AccessKey, SecretKey: c.SecretKey, Transport: link})
		must(t, err)
		t.Cleanup(routing.Close)
		response, err := routing.RoundTrip(c.signed("s1", http.MethodGet, "ink/"+key, nil))
		must(t, err)
		change()
		close(link.severed)
		if got, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(got, content) {
			t.Errorf("of %s came %d bytes, and %v", key, len(got), err)
		}
		must(t, response.Body.Close())
	}
}

func TestAStrangersTicketReachesItsOwnVersionAndNoOther(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u, gateway := c.user("s1"), c.team("gw", "--gateway")
	must(t, u.createBucket("ink"))
	must(t, u.enableVersioning("ink"))
	older, err := u.putVersion("ink", "k", []byte("past"))
	must(t, err)
	own, err := u.putVersion("ink", "k", []byte("text"))
	must(t, err)
	const policy = `{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::ink/k"}}`
	status, _ := send(c.signed("s1", http.MethodPut, "ink?policy", strings.NewReader(policy)))
	same(t, "the policy's status", status, http.StatusNoContent)
	unsigned, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Process("s1").Endpoint+"/ink/k", nil)
	must(t, err)
	unsigned.Header.Set(extension.TicketHeader, extension.TicketWanted)
	first, err := http.DefaultTransport.RoundTrip(unsigned)
	must(t, err)
	must(t, first.Body.Close())
	must(t, u.put("ink", "k", []byte("next")))
	expect := func(id string, want int) {
		t.Helper()
		r := gateway.signed("s1", http.MethodGet, "ink/k?versionId="+id, nil)
		r.Header.Set(extension.TicketHeader, first.Header.Get(extension.TicketHeader))
		r.Header.Set("If-Match", first.Header.Get("Etag"))
		r.Header.Set("Range", "bytes=2-3")
		if status, answer := send(r); status != want {
			t.Errorf("got %d %s, want %d", status, answer, want)
		}
	}
	expect(own, http.StatusPartialContent)
	expect(older, http.StatusPreconditionFailed)
	status, _ = send(c.signed("s1", http.MethodDelete, "ink?policy", nil))
	same(t, "the status of the policy's removal", status, http.StatusNoContent)
	expect(own, http.StatusForbidden)
}

func TestAnotherTeamsDownloadOfAPublicFileGoesOnWhileItsVersionIsKept(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u, content := c.user("s1"), bytes.Repeat([]byte("0123456789"), 150_000)
	must(t, errors.Join(u.createBucket("ink"), u.createBucket("other"), u.enableVersioning("ink")))
	const policy = `{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::ink/k"}}`
	status, _ := send(c.signed("s1", http.MethodPut, "ink?policy", strings.NewReader(policy)))
	same(t, "the policy's status", status, http.StatusNoContent)
	team, gateway := c.team("app", "--write", "other"), c.team("gw", "--gateway")
	for door, key := range map[string]*cluster{"the Go client": team, "a gateway": gateway} {
		must(t, u.put("ink", "k", content))
		link := severable{make(chan struct{})}
		routing, err := client.New(client.Options{Endpoints: c.Endpoints(), AccessKey: key.AccessKey, SecretKey: key.SecretKey, Transport: link})
		must(t, err)
		t.Cleanup(routing.Close)
		r := team.signed("s1", http.MethodGet, "ink/k", nil)
		if key == gateway {
			r.Header.Set(extension.TicketHeader, extension.TicketWanted)
		}
		response, err := routing.RoundTrip(r)
		must(t, err)
		must(t, u.put("ink", "k", []byte("next")))
		close(link.severed)
		if got, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(got, content) {
			t.Errorf("through %s came %d bytes, and %v", door, len(got), err)
		}
		must(t, response.Body.Close())
	}
}
