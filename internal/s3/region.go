package s3

import (
	"cmp"

	"baton.example/baton/client/shared/sigv4"
)

// region is the one that answers name.
func (h *handler) region() string { return cmp.Or(h.Region, sigv4.Region) }

// takesRegion reports whether a client may call the cluster's region by this name. The default one is always taken:
// clients sign with it to ask where a bucket is, and so do Baton's own tools.
func (h *handler) takesRegion(name string) bool {
	return h.Region == "" || name == h.Region || name == sigv4.Region
}
