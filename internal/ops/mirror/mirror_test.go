package mirror

import (
	"testing"

	"baton.example/baton/internal/proto/api"
)

func TestKeptFilesEndNoRun(t *testing.T) {
	m := &Mirror{stop: func(cause error) { t.Fatal(cause) }}
	for range 2 * mostFailures {
		m.count(t.Context(), api.File{Bucket: "designs", Key: "k"}, gone, kept("its bucket is new"))
	}
	if named := len(m.result.Failed); named != mostKept || m.result.Err() == nil {
		t.Errorf("%d are named, and the run ends with %v", named, m.result.Err())
	}
}

func TestMetadataIsComparedAsText(t *testing.T) {
	if !sameText("café", "=?UTF-8?b?Y2Fmw6k=?=") || sameText("cafe", "=?UTF-8?b?Y2Fmw6k=?=") {
		t.Error("the encoded word is taken for another text than its own")
	}
}
