package object

import (
	"errors"
	"slices"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
)

// ErrLost means that a file exists, and that no server has some of its bytes (rule D6).
var ErrLost = errors.New("some of the file's bytes are lost")

// recordTimeout bounds the second read of a record, and the writing of its mark.
const recordTimeout = 5 * time.Second

// verdict returns ErrLost if a read has failed because the file is lost, and otherwise the failure.
func (s *Service) verdict(file *record.Entry, failure error) error {
	absent, isAbsent := errors.AsType[*blob.AbsentError](failure)
	if !isAbsent && !errors.Is(failure, errPartGone) {
		return failure
	}
	if isAbsent {
		lost, _, _ := (&blob.Census{Client: s.blobs}).Lost([]blob.Extent{absent.Extent}, s.Records.Latest) // the read tries again anyway
		if !lost[0] {
			return failure
		}
	}
	if lost, _ := s.concludeLost(file); !lost {
		return failure
	}
	return ErrLost
}

// concludeLost is the second half of rule D6, for a file of which a blob or a part has been found nowhere.
// Only the file's replacement could have removed that, and a value that has been replaced never comes back.
func (s *Service) concludeLost(file *record.Entry) (lost bool, err error) {
	if same, err := s.unchanged(file); !same {
		return false, err
	}
	return true, s.mark(file, true)
}

// unchanged reads a file's record again, and reports whether it still names the same bytes.
func (s *Service) unchanged(file *record.Entry) (bool, error) {
	now, err := s.Records.Confirmed(file.Key, recordTimeout)
	if errors.Is(err, coord.ErrNoSuchBucket) {
		return false, nil
	}
	return err == nil && now.Origin == file.Record.Origin && slices.Equal(now.Blobs, file.Record.Blobs), err
}

func (s *Service) mark(file *record.Entry, lost bool) error {
	if file.Record.Lost == lost {
		return nil
	}
	return s.Records.MarkLost(file.Key, file.Record.Origin, lost, recordTimeout)
}

// askOnce looks for the bytes of a file that is marked as lost, before any is sent. They may have come back with a disk.
func (s *Service) askOnce(file *record.Entry, extents []blob.Extent, wholeFile bool) error {
	counts := (&blob.Census{Client: s.blobs}).Take(extents)
	if slices.ContainsFunc(counts, unreadable) {
		if same, _ := s.unchanged(file); same {
			return ErrLost
		}
	} else if wholeFile {
		_ = s.mark(file, false) // the next read or audit tries again
	}
	return nil
}

func unreadable(c blob.Count) bool { return !c.Readable() }
