package ext

import (
	"testing"
	"time"

	"baton.example/baton/internal/s3/spec"
)

func TestATicketExpires(t *testing.T) {
	if (terms{Last: 9, Until: 100}).covers(spec.Range{Last: 9}, time.Unix(101, 0)) {
		t.Error("a ticket never expires")
	}
}
