package api

import (
	"bytes"
	"slices"
	"testing"

	"baton.example/baton/internal/proto/record"
)

func TestAFrameIsReadWholeOrRefused(t *testing.T) {
	header := record.Header{Name: "x-amz-meta-name", Value: "\xe9"} // which is no UTF-8
	frame, err := Frame(record.Record{Live: true, Inline: []byte("text"), Meta: record.Meta{Headers: []record.Header{header}}})
	if err != nil {
		t.Fatal(err)
	}
	from := bytes.NewReader(append(slices.Clone(frame), "text"...))
	got, err := ReadFrame(from)
	if err != nil || from.Len() != len("text") || len(got.Inline) > 0 || got.Meta.Headers[0] != header {
		t.Fatalf("got %+v and %v, with %d bytes left", got, err, from.Len())
	}
	for i := range frame {
		damaged := slices.Clone(frame)
		damaged[i] ^= 0x40
		for _, bad := range [][]byte{damaged, frame[:i]} {
			if _, err := ReadFrame(bytes.NewReader(bad)); err == nil {
				t.Errorf("%q is taken for a frame", bad)
			}
		}
	}
}
