package sim

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

// downloadSlowly begins a download of "k" that takes 5 s for each blob. finish fails the test unless it gets every byte.
func (s *sim) downloadSlowly(t *testing.T, reader *node, size int64) (finish func()) {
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
	return func() {
		t.Helper()
		s.RunUntil(3*time.Minute, func() bool { return ended })
		if err != nil || got != size {
			t.Fatalf("the download was cut after %d of %d bytes: %v", got, size, err)
		}
	}
}

// bystander returns a server that neither owns the route nor is planned to.
func (s *sim) bystander() *node {
	r := s.config.Route(1)
	owners := config.OwnersOf(append(plannedWindows(r), r.Windows...))
	return s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return !slices.Contains(owners, n.id) })]
}

func TestAPausedOwnerFreesNoDownloadOfADeletedBucket(t *testing.T) {
	const size = 12 * record.MaxBlobSize
	s := scripted(t, 4, time.Hour, "b")
	reader, paused := s.bystander(), s.node(s.config.Route(1).Last().Owners[0])
	s.do(t, reader, putOf("b", "k", size))
	finish := s.downloadSlowly(t, reader, size)
	s.do(t, reader, putOf("b", "k", -1))
	s.do(t, reader, func(co *session) error { return co.DeleteBucket("b") })
	s.Run(6 * time.Second)
	mend := s.net.Cut(reader.name, paused.name) // it wakes before it has read what was sent meanwhile
	paused.process.Pause()
	s.Run(12 * time.Second)
	paused.process.Resume()
	s.Run(time.Second)
	mend()
	finish()
}

func TestAServerWithAHungDiskTellsTheNewOwnersOfItsDownloads(t *testing.T) {
	const size = 8 * record.MaxBlobSize
	s := scripted(t, 9, time.Hour, "b")
	s.do(t, s.nodes[0], putOf("b", "k", size))
	s.outside.Do(time.Minute, func() {
		if _, err := s.operator().Move(api.Move{Bucket: "b", Replace: 3, In: 2 * time.Second}); err != nil {
			t.Error(err)
		}
	})
	reader := s.bystander()
	s.slowDown(reader, hung)
	s.Run(10 * time.Second)
	finish := s.downloadSlowly(t, reader, size)
	s.do(t, s.node(s.config.Route(1).Last().Owners[0]), putOf("b", "k", 1))
	finish()
}

// trickle is a body that takes 10 s for each blob.
type trickle struct {
	io.Reader
	rt env.Runtime
}

func (b trickle) Read(p []byte) (int, error) {
	env.Sleep(b.rt, time.Duration(len(p))*10*time.Second/record.MaxBlobSize)
	return b.Reader.Read(p)
}

func TestTheSweepTakesNoBlobOfAnUploadWhoseServerPauses(t *testing.T) {
	const size = 12 * record.MaxBlobSize
	s := scripted(t, 4, 3*time.Second, "b")
	writer, ended := s.bystander(), false
	var err error
	s.on(writer, func(co *session) {
		body := trickle{bytes.NewReader(make([]byte, size)), writer.process}
		_, err = co.Write(object.Write{Bucket: "b", Key: "k", Body: blob.From(body), Size: size})
		ended = true
	})
	s.Run(30 * time.Second)
	writer.process.Pause()
	s.Run(10 * time.Second)
	writer.process.Resume()
	if !s.RunUntil(5*time.Minute, func() bool { return ended }) || err != nil {
		t.Fatalf("the upload has ended: %v, with %v", ended, err)
	}
}

func TestADownloadOfADeletedBucketOutlastsAPartition(t *testing.T) {
	const size = 12 * record.MaxBlobSize
	s := scripted(t, 4, time.Hour, "b")
	reader, began, ended := s.bystander(), false, false
	s.do(t, reader, putOf("b", "k", size))
	var err error
	s.on(reader, func(co *session) {
		var file *s3test.File
		file, err = s3test.Read(co, "b", "k", s3test.Whole)
		if err == nil {
			_, err = file.Body.SendTo(blob.Into(&slowClient{reader.process, func() { began = true }}))
		}
		ended = true
	})
	s.awaitOrFail(t, "the download", func() bool { return began })
	owner := s.node(s.config.Route(1).Last().Owners[0])
	s.do(t, reader, putOf("b", "k", -1))
	s.do(t, reader, deleteB)
	s.Run(6 * time.Second)
	if ended {
		t.Fatalf("the download has ended before the partition, with %v", err)
	}
	mend := s.net.Cut(reader.name, owner.name)
	s.Run(15 * time.Second)
	mend()
	if !s.RunUntil(3*time.Minute, func() bool { return ended }) {
		t.Fatal("the download has not ended")
	}
	if err != nil {
		t.Error(err)
	}
}
