package client

import (
	"io"
	"strings"
	"testing"
)

// The transport reads the last bytes just as the call decides that they will never be sent.
func TestAnAttemptThatIsDroppedLeavesNoDoubt(t *testing.T) {
	a := &attempt{upload: &upload{source: io.NopCloser(strings.NewReader("body")), size: 4}}
	a.cancel = func(error) { _, _ = a.upload.Read(make([]byte, 4)) }
	a.dropIfIncomplete()
	if !a.dropped || a.uncertain() {
		t.Errorf("dropped is %t, and %d bytes were sent", a.dropped, a.upload.read.Load())
	}
}
