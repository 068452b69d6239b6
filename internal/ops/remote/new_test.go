package remote

import (
	"strings"
	"testing"

	"baton.example/baton/internal/ops/local"
)

func TestAClusterFileWithNoEndpointIsRefused(t *testing.T) {
	if _, err := New(&local.Cluster{}); err == nil || !strings.Contains(err.Error(), "no S3 endpoint") {
		t.Errorf("got %v", err)
	}
}
