package console

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"baton.example/baton/client/shared/extension"
)

func TestWhatIsNoGatewaysAddressIsRefused(t *testing.T) {
	for _, address := range []string{"", "g1:9200", "ftp://g1", "https://:9200", "https://g1/bucket", "https://g1?a"} {
		if _, err := NewGateways([]string{address}, nil); err == nil {
			t.Errorf("%q was taken", address)
		}
	}
}

func TestAGatewaysStateFollowsItsAnswer(t *testing.T) {
	for want, handler := range map[string]http.HandlerFunc{
		"ready":     func(http.ResponseWriter, *http.Request) {},
		"not ready": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
		"stopping": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(extension.StoppingHeader, "true")
			w.WriteHeader(http.StatusServiceUnavailable)
		},
		"unreachable": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		g, err := NewGateways([]string{" " + server.URL + "/"}, nil)
		if err != nil {
			t.Fatal(err)
		}
		if got := g.probe(t.Context(), g.addresses[0]); got.State != want || got.Address != server.URL {
			t.Errorf("got %+v, want %s", got, want)
		}
	}
}
