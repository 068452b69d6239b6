package gateway

import (
	"testing"

	"baton.example/baton/internal/sys/buffer"
)

func TestAPassedBodyLendsWhatAReadHasLeft(t *testing.T) {
	body := &passedBody{shared: NewShared(nil, "", "", 0), left: 10}
	for _, blob := range []string{"first", "later"} {
		body.inHand = append(body.inHand, buffer.Of([]byte(blob)))
	}
	if n, err := body.Read(make([]byte, 2)); n != 2 || err != nil {
		t.Fatalf("read %d bytes: %v", n, err)
	}
	for _, want := range []string{"rst", "later"} {
		if got, _, err := body.Lend(1); string(got) != want || err != nil {
			t.Fatalf("lent %q, and not %q: %v", got, want, err)
		}
	}
}
