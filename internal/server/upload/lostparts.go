package upload

import (
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// ErrPartLost fails a Complete that names a part whose bytes are lost (rule D6). The parts can be sent again.
var ErrPartLost = errors.New("the bytes of a part are lost")

// checkParts returns nil unless some of a file's parts cannot be read. Only a salvage does without a blob's holders,
// so only the blobs of groups that one has touched are asked for. No audit looks at the parts of an open upload.
func (m *multipart) checkParts(file *record.Record) error {
	cfg := m.files.Config()
	if file.Size == 0 || !everSalvaged(cfg) {
		return nil
	}
	extents, err := m.files.Locator(m.Records).Extents(&record.Entry{Key: m.key(m.File), Record: *file}, 0, file.Size)
	if errors.Is(err, object.ErrPartGone) {
		return errChanged // the upload has ended
	} else if err != nil {
		return err
	}
	extents = slices.DeleteFunc(extents, func(e blob.Extent) bool {
		g := cfg.Group(e.Blob.ID.Group())
		return g != nil && !g.Salvaged
	})
	census := &blob.Census{Client: m.files.Blobs}
	for i, count := range census.Take(extents) {
		if count.Readable() {
			continue
		}
		if _, err := m.state(); err != nil {
			return err
		}
		if lost, _, _ := census.Lost(extents[i:i+1], m.Records.Latest); lost[0] { // with an error it is not known to be
			return ErrPartLost
		}
		return fmt.Errorf("%w: a part cannot be read", coord.ErrUnavailable)
	}
	return nil
}

func everSalvaged(cfg *config.Config) bool {
	for s := range cfg.Servers() {
		if s.WrittenOff {
			return true
		}
	}
	for g := range cfg.Groups() {
		if g.Salvaged {
			return true
		}
	}
	return false
}
