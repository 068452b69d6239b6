package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/upload"
)

// Under the old expiry the upload's record needed no new date, and no server remembers that expiry.
func TestAnUploadOutlastsARestartJustAfterItsExpiryIsLowered(t *testing.T) {
	const expiry = 40 * time.Second
	s := scriptedWith(t, 3, config.Settings{RenewEvery: time.Hour, Grace: 2 * time.Second, ReplaceAfter: time.Hour, UploadExpiry: 168 * time.Hour}, "b")
	var u record.Upload
	part := func(co *session) error {
		return s3test.WritePart(co, "b", u, 1, object.Write{Body: blob.From(bytes.NewReader([]byte{1})), Size: 1}, record.Meta{})
	}
	s.do(t, s.nodes[0], uploadOf("b", 0, &u))
	s.Run(2 * expiry)
	s.do(t, s.nodes[0], part)

	s.overrides = config.Overrides{"upload-expiry": int64(expiry)}
	s.members[0].process.Kill()
	s.startMember(s.members[0])
	s.awaitOrFail(t, "the new expiry", func() bool { return s.config.Settings.UploadExpiry == expiry })
	s.Run(time.Second)
	for _, n := range s.nodes {
		s.kill(n)
		s.boot(n)
	}
	s.Run(expiry / 2)
	s.do(t, s.nodes[0], part)
	s.Run(2 * expiry)
	if err := s.try(s.nodes[0], part); !errors.Is(err, upload.ErrNoSuchUpload) {
		t.Errorf("a part of an idle upload got the error %v", err)
	}
}
