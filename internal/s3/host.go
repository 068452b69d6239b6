package s3

import (
	"fmt"
	"net/netip"
	"strings"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/s3err"
)

// host is what a request's Host says. Both fields are empty for a domain, an IP address or a name with no dot.
type host struct {
	bucket  string // of BUCKET.DOMAIN
	unknown string // the whole name, if it lies under no domain
}

func parseHost(header string, cfg *config.Config) host {
	name := config.HostName(header)
	if bucket, ok := cfg.BucketInHost(name); ok && (bucket == "" || !isAddress(name)) {
		return host{bucket: bucket}
	}
	if isAddress(name) || !strings.Contains(name, ".") {
		return host{}
	}
	return host{unknown: name}
}

// saysPathStyle goes only by a signed header. Anybody could add another, and so turn a request to a different bucket.
func (q *request) saysPathStyle() bool {
	return q.R.Header[extension.PathStyleHeader] != nil && sigv4.Covers(q.R.Header, q.Query, "baton-path-style")
}

func isAddress(name string) bool {
	_, err := netip.ParseAddr(name)
	return err == nil
}

// refuseAmbiguousHost stops a request that may be meant for BUCKET.DOMAIN under a domain that the cluster lacks.
// Read in path style, it would reach another bucket.
func (q *request) refuseAmbiguousHost() error {
	name := q.host.unknown
	if name == "" {
		return nil
	}
	_, domain, _ := strings.Cut(name, ".")
	return s3err.BadRequest("InvalidRequest", fmt.Sprintf(
		"The host %[1]s is under none of the cluster's domains, so the request has two meanings. An operator must "+
			"restart a server with --domain %[1]s if the path names the bucket, or with --domain %[2]s if the host does.",
		name, domain))
}
