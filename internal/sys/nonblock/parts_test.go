//go:build !race

package nonblock

import (
	"bytes"
	"io"
	"testing"
)

func TestPartsAreWrittenInOrderUntilTheSocketIsFull(t *testing.T) {
	near, far := pair(t)
	raw, err := near.(tcp).SyscallConn()
	must(t, err)
	data, sent := large(), 0
	for n := -1; n != 0; sent += n {
		rest := data[sent:]
		n = TryWriteParts(raw, [][]byte{rest[:1], rest[1:70_000], rest[70_000:]})
	}
	must(t, near.(tcp).CloseWrite())
	got, err := io.ReadAll(far)
	if err != nil || sent == 0 || !bytes.Equal(got, data[:sent]) {
		t.Errorf("%d bytes were written, and %d others came: %v", sent, len(got), err)
	}
}
