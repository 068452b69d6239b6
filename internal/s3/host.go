package s3

import (
	"net/url"
	"slices"
	"strings"
)

// Domains returns the names that a server with an endpoint answers to: its own, localhost, and those given.
func Domains(endpoint string, given []string) []string {
	_, host, _ := strings.Cut(endpoint, "://")
	domains := []string{"localhost", hostName(host)}
	for _, name := range given {
		domains = append(domains, hostName(name))
	}
	return domains
}

func hostName(host string) string {
	return strings.TrimSuffix(strings.ToLower((&url.URL{Host: host}).Hostname()), ".")
}

// hostBucket returns the bucket that a Host of the form BUCKET.DOMAIN names, or "" for a request in path style.
// Of several domains that fit, the longest counts.
func hostBucket(host string, domains []string) (bucket string) {
	name := hostName(host)
	if slices.Contains(domains, name) {
		return ""
	}
	for _, domain := range domains {
		if rest, ok := strings.CutSuffix(name, domain); ok {
			if b, ok := strings.CutSuffix(rest, "."); ok && (bucket == "" || len(b) < len(bucket)) {
				bucket = b
			}
		}
	}
	return bucket
}
