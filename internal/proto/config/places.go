package config

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"unicode"
	"unicode/utf8"
)

// This file says which servers fail together. A config keeps zones and addresses as their servers gave them, and an
// older release took any text. So they are compared only through ZoneKey and Host.

// tidy drops what a reader cannot see: marks such as a byte-order mark, and spaces at the ends or in a run.
func tidy(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return text
	}
	visible := strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Cf, r) {
			return -1
		}
		return r
	}, text)
	return strings.Join(strings.Fields(visible), " ")
}

// ParseZone turns what an operator gave into a server's Zone.
func ParseZone(text string) (string, error) {
	zone := tidy(text)
	if zone == "" || !utf8.ValidString(text) || strings.ContainsFunc(zone, unicode.IsControl) {
		return "", fmt.Errorf("%q is not a name such as a or eu-west-1b", text)
	}
	return zone, nil
}

// ZoneKey is the same for all servers of a zone, however each of them spells it.
func (s *Server) ZoneKey() string { return strings.ToLower(tidy(s.Zone)) }

// SpellZone returns the zone of a boot as the other servers in it spell it, so that operators see one name.
func (c *Config) SpellZone(b Boot) string {
	key := (&Server{Zone: b.Zone}).ZoneKey()
	for s := range c.Servers() {
		if s.Name != b.Name && s.ZoneKey() == key {
			return tidy(s.Zone)
		}
	}
	return tidy(b.Zone)
}

// ParseHost reads a host name or an IP address, without a port.
func ParseHost(text string) (string, error) {
	host := strings.TrimSuffix(strings.TrimPrefix(tidy(text), "["), "]")
	if _, err := netip.ParseAddr(host); err != nil && !IsHostName(strings.TrimSuffix(strings.ToLower(host), ".")) {
		return "", fmt.Errorf("%q is not a host name or an IP address, such as s1.example.com or 10.0.0.1", text)
	}
	return host, nil
}

// Host names the machine that a server's address suggests. Servers on one machine fail together.
func (s *Server) Host() string {
	host, _, err := net.SplitHostPort(s.Address)
	if err != nil {
		host = s.Name
	}
	if strings.Contains(host, ":") { // only IPv6 has several spellings of one address
		if ip, err := netip.ParseAddr(host); err == nil {
			return ip.Unmap().String()
		}
	}
	return strings.TrimSuffix(strings.ToLower(host), ".")
}
