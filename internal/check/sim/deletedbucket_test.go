package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/upload"
)

// After a move, the notes on the file's blobs are with former owners, whom the download has stopped telling.
func TestAMovingDownloadOutlastsItsBucket(t *testing.T) {
	const size = 4 * (2*record.MaxBlobSize + 1)
	inParts := func(co *session) error {
		var u record.Upload
		if err := uploadOf("b", 4, &u)(co); err != nil {
			return err
		}
		_, err := co.Complete(upload.Completion{Bucket: "b", Upload: u, ETag: "e", Assemble: allParts})
		return err
	}
	for name, test := range map[string]struct {
		store func(*session) error
		moved bool
	}{"whole": {putOf("b", "k", size), false}, "parts": {inParts, false}, "after a move": {putOf("b", "k", size), true}} {
		t.Run(name, func(t *testing.T) {
			s := scripted(t, 7, 3*time.Second, "b")
			reader := s.nodes[0]
			s.do(t, reader, test.store)
			var got int64
			var err error
			began, ended := false, false
			s.on(reader, func(co *session) {
				var file *s3test.File
				file, err = s3test.Read(co, "b", "k", s3test.Whole)
				if err == nil {
					got, err = file.Body.SendTo(blob.Into(&slowClient{reader.process, func() { began = true }}))
				}
				began, ended = true, true
			})
			s.RunUntil(aWhile, func() bool { return began })
			s.do(t, s.nodes[1], putOf("b", "k", -1))
			if test.moved {
				s.outside.Do(time.Minute, func() {
					if _, err := s.operator().Move(api.Move{Bucket: "b", Replace: 3}); err != nil {
						t.Error(err)
					}
				})
				s.Run(3 * aWhile)
			}
			s.do(t, s.nodes[1], func(co *session) error { return co.DeleteBucket("b") })
			s.RunUntil(3*time.Minute, func() bool { return ended })
			if err != nil || got != size {
				t.Fatalf("the download was cut after %d of %d bytes: %v", got, size, err)
			}
			s.mustComeClean(t)
		})
	}
}
