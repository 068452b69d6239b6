package config

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"

	"baton.example/baton/internal/proto/format"
)

// maxDomains bounds those that one server brings.
const maxDomains = 32

// HostName returns a host in the form in which domains are kept: in lower case, without a port or a final dot.
func HostName(host string) string {
	return strings.TrimSuffix(strings.ToLower((&url.URL{Host: host}).Hostname()), ".")
}

// ParseDomains turns what an operator gave into a server's Domains.
func ParseDomains(given []string) (domains []string, err error) {
	if len(given) > maxDomains {
		return nil, fmt.Errorf("a server takes at most %d domains", maxDomains)
	}
	for _, text := range given {
		name := HostName(strings.TrimSpace(text))
		if !IsHostName(name) {
			return nil, fmt.Errorf("%q is not a host name such as s3.example.com", text)
		}
		domains = append(domains, name)
	}
	return domains, nil
}

// IsHostName takes a name in lower case, without a final dot.
func IsHostName(name string) bool {
	return len(name) <= 253 && regexp.MustCompile(`^[a-z0-9_-]{1,63}(\.[a-z0-9_-]{1,63})*$`).MatchString(name)
}

// HasDomain reports whether a HostName names the cluster, so that NAME is in path style and BUCKET.NAME names a bucket.
// The domains are localhost, each server's advertised host, and the Domains of each server. Those outlast its drain, since clients still use them.
func (c *Config) HasDomain(name string) bool { return name == "localhost" || c.domains[name] }

// FoundedFormat is the format from which a config says in which format its cluster began.
const FoundedFormat format.Level = 4

// BucketInHost splits a HostName at the longest domain that fits. The bucket is empty for a domain itself.
func (c *Config) BucketInHost(name string) (bucket string, underDomain bool) {
	if c.HasDomain(name) {
		return "", true
	}
	for i := range len(name) {
		if name[i] == '.' && c.HasDomain(name[i+1:]) {
			return name[:i], true
		}
	}
	return "", false
}

// indexDomains must follow every change of the servers.
func (c *Config) indexDomains() {
	c.domains = map[string]bool{}
	for _, s := range c.servers {
		if _, host, ok := strings.Cut(s.Endpoint, "://"); ok {
			c.domains[HostName(host)] = true
		}
		for _, name := range s.Domains {
			c.domains[name] = true
		}
	}
}
