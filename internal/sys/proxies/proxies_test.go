package proxies

import (
	"net/http"
	"testing"
)

func TestOnlyATrustedProxyIsBelieved(t *testing.T) {
	trusted, err := Parse([]string{"10.0.0.0/24", " fd00::1"})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		peer      string
		forwarded []string
		want      string
	}{
		{"192.0.2.1:5", nil, "192.0.2.1"},
		{"192.0.2.1:5", []string{"192.0.2.9"}, "192.0.2.1"},
		{"10.0.0.1:5", nil, "10.0.0.1"},
		{"10.0.0.1:5", []string{"192.0.2.1"}, "192.0.2.1"},
		{"10.0.0.1:5", []string{"192.0.2.9, 192.0.2.1"}, "192.0.2.1"},
		{"10.0.0.1:5", []string{"192.0.2.9", "192.0.2.1"}, "192.0.2.1"},
		{"10.0.0.1:5", []string{"192.0.2.9, 10.0.0.3, 192.0.2.1, 10.0.0.2"}, "192.0.2.1"},
		{"10.0.0.1:5", []string{"192.0.2.9, unknown"}, "10.0.0.1"},
		{"[::ffff:10.0.0.1]:5", []string{"192.0.2.1:80"}, "192.0.2.1"},
		{"[fd00::1]:5", []string{"2001:db8::1%any text"}, "2001:db8::1"},
	} {
		r := &http.Request{RemoteAddr: c.peer, Header: http.Header{"X-Forwarded-For": c.forwarded}}
		if got := trusted.Client(r).String(); got != c.want {
			t.Errorf("from %s with %q the client is %s, want %s", c.peer, c.forwarded, got, c.want)
		}
	}
	if _, err := Parse([]string{"proxy.example"}); err == nil {
		t.Error("a name is taken for an address")
	}
}
