package console

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"baton.example/baton/client/shared/extension"
)

const (
	gatewayPatience = 3 * time.Second
	maxGateways     = 200
)

// gatewayState is what a gateway's readiness check has said.
type gatewayState struct {
	Address string `json:"address"`
	State   string `json:"state"`
	Problem string `json:"problem,omitempty"`
}

// Gateways are those that a console watches. The cluster has no list of them, since they keep no state and register nowhere.
type Gateways struct {
	addresses []string
	transport *http.Transport
}

// NewGateways takes the URLs at which gateways serve S3, and nil to trust the system's authorities.
func NewGateways(addresses []string, trust *tls.Config) (Gateways, error) {
	if len(addresses) > maxGateways {
		return Gateways{}, fmt.Errorf("a console watches %d gateways at most", maxGateways)
	}
	g := Gateways{transport: &http.Transport{TLSClientConfig: trust, TLSHandshakeTimeout: gatewayPatience, MaxConnsPerHost: 2}}
	for _, address := range addresses {
		u, err := url.Parse(strings.TrimSpace(address))
		if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" || u.RequestURI() != "/" {
			return Gateways{}, fmt.Errorf("%q is not a URL like https://HOST:PORT", address)
		}
		g.addresses = append(g.addresses, u.Scheme+"://"+u.Host)
	}
	return g, nil
}

func (g Gateways) probeAll(ctx context.Context) []gatewayState {
	ctx, cancel := context.WithTimeout(ctx, gatewayPatience)
	defer cancel()
	states := make([]gatewayState, len(g.addresses))
	var probes sync.WaitGroup
	for i, address := range g.addresses {
		probes.Go(func() { states[i] = g.probe(ctx, address) })
	}
	probes.Wait()
	return states
}

func (g Gateways) probe(ctx context.Context, address string) gatewayState {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address+extension.ReadyPath, nil)
	if err != nil {
		return gatewayState{address, "unreachable", err.Error()}
	}
	response, err := g.transport.RoundTrip(request) // which follows no redirect
	if err != nil {
		return gatewayState{address, "unreachable", err.Error()}
	}
	defer response.Body.Close()
	switch {
	case response.StatusCode == http.StatusOK:
		return gatewayState{Address: address, State: "ready"}
	case response.Header.Get(extension.StoppingHeader) != "":
		return gatewayState{Address: address, State: "stopping"}
	}
	return gatewayState{address, "not ready", "it answers " + response.Status}
}
