package main

import (
	"strings"
	"testing"

	"baton.example/baton/internal/ops/admin"
)

func TestLocateShowsFewBlobsAndTheWeakestFirst(t *testing.T) {
	l := &admin.Location{Size: 5 << 30, Copies: 1}
	for i := range int64(5 << 10) {
		l.Blobs = append(l.Blobs, admin.BlobLocation{ID: "id", Group: 7, Offset: i << 20, Size: 1 << 20, Copies: []string{"s1", "s2", "s3"}})
	}
	l.Blobs[4096].Copies = []string{"s2"}
	var out strings.Builder
	showLocation(&out, l)
	text := out.String()
	if strings.Count(text, "\n") > 30 || !strings.Contains(text, "COPIES ON\n4294967296\t1048576\t7\ts2\n") || !strings.Contains(text, "5104 more with at least 3") {
		t.Fatal(text)
	}
}
