// Package proxies finds the client of a request that may have passed through proxies.
package proxies

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// Trusted are the proxies whose X-Forwarded-For is believed.
type Trusted []netip.Prefix

// Parse takes addresses and networks.
func Parse(list []string) (trusted Trusted, _ error) {
	for _, text := range list {
		text = strings.TrimSpace(text)
		network, err := netip.ParsePrefix(text)
		if single, notSingle := netip.ParseAddr(text); notSingle == nil {
			network, err = single.Unmap().Prefix(single.Unmap().BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("%q is neither an IP address nor a network such as 10.0.0.0/24", text)
		}
		trusted = append(trusted, network)
	}
	return trusted, nil
}

func (t Trusted) has(address netip.Addr) bool {
	return slices.ContainsFunc(t, func(network netip.Prefix) bool { return network.Contains(address) })
}

// Client returns the nearest sender that is no trusted proxy. Each proxy appends its own peer to X-Forwarded-For,
// so whatever stands before that sender is the sender's own claim.
func (t Trusted) Client(r *http.Request) netip.Addr {
	client, _ := addressIn(r.RemoteAddr) // net/http has it from the socket
	if !t.has(client) {
		return client
	}
	for _, hop := range slices.Backward(strings.Split(strings.Join(r.Header["X-Forwarded-For"], ","), ",")) {
		sender, err := addressIn(strings.TrimSpace(hop))
		if err != nil || !t.has(client) {
			break
		}
		client = sender
	}
	return client
}

// addressIn takes an address with or without a port.
func addressIn(text string) (netip.Addr, error) {
	withPort, err := netip.ParseAddrPort(text)
	address := withPort.Addr()
	if err != nil {
		address, err = netip.ParseAddr(text)
	}
	return address.Unmap().WithZone(""), err
}
