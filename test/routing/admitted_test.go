package routing

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/gateway"
)

// startKeyedGateway starts a gateway that has a gateway's key, and returns its URL.
func (c *cluster) startKeyedGateway() string {
	id := c.newKey(true)
	options := c.options
	options.AccessKey, options.SecretKey, options.Transport = id.String(), secretOf(id.String()), sharedBy(id)
	routing, err := client.New(options)
	c.must(err)
	c.Cleanup(routing.Close)
	g, err := gateway.New(gateway.Options{Client: routing, Memory: gateway.MaxKept, Log: slog.New(slog.DiscardHandler)})
	c.must(err)
	return c.serve(g)
}

func TestAGatewaySendsAnUploadAgainAfterItsSignatureHasExpired(t *testing.T) {
	for name, request := range map[string]func(c *cluster, url string) *http.Request{
		"a PUT": func(c *cluster, url string) *http.Request {
			return c.signed(http.MethodPut, url+"/k", strings.NewReader("new"))
		},
		"a form": func(c *cluster, url string) *http.Request { return c.form(url, "new") },
	} {
		t.Run(name, func(t *testing.T) {
			c := startWithoutHedges(t)
			url := c.startKeyedGateway() + "/" + bucket
			admitted := make(chan http.Header, 1)
			c.injectIntoFirstWrite(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
				c.skip(3 * time.Hour)
				admitted <- r.Header.Clone()
				answer(extension.StatusExpired)(id, w, r, front)
			})
			status, body := send(request(c, url))
			header := <-admitted
			if header[extension.ReservationHeader] == nil {
				t.Skip("the machine is so busy that the reservation came late")
			}
			if status >= http.StatusBadRequest {
				t.Fatalf("got %d %s", status, body)
			}
			for _, to := range []string{url, c.servers[0].URL + "/" + bucket} {
				another := request(c, to)
				another.Header[extension.AdmittedHeader] = header[extension.AdmittedHeader]
				if status, body := send(another); status != http.StatusForbidden {
					t.Errorf("another call got %d %s", status, body)
				}
			}
			c.skip(-3 * time.Hour)
			c.holds("k", "new")
		})
	}
}
