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

// RecordTimeout bounds the second read of a record, and the writing of its mark.
const RecordTimeout = 5 * time.Second

// verdict returns ErrLost if a read has failed because the file is lost, and otherwise the failure.
func (l Locator) verdict(file *record.Entry, failure error) error {
	absent, isAbsent := errors.AsType[*blob.AbsentError](failure)
	if !isAbsent && !errors.Is(failure, ErrPartGone) {
		return failure
	}
	if isAbsent {
		lost, _, _ := (&blob.Census{Client: l.files.Blobs}).Lost([]blob.Extent{absent.Extent}, l.records.Latest) // the read tries again anyway
		if !lost[0] {
			return failure
		}
	}
	if lost, _ := l.ConcludeLost(file); !lost {
		return failure
	}
	return ErrLost
}

// ConcludeLost is the second half of rule D6, for a file of which a blob or a part has been found nowhere.
// Only the file's replacement could have removed that, and a value that has been replaced never comes back.
func (l Locator) ConcludeLost(file *record.Entry) (lost bool, err error) {
	if same, err := l.Unchanged(file); !same {
		return false, err
	}
	return true, l.Mark(file, true)
}

// Unchanged reads a file's record again, and reports whether it still names the same bytes.
func (l Locator) Unchanged(file *record.Entry) (bool, error) {
	if record.IsRow(file.Key.Name) { // its version may be removed, and its tombstone on one owner only
		head, err := l.records.Confirmed(file.Key.OfBytes(), RecordTimeout)
		if errors.Is(err, coord.ErrNoSuchBucket) {
			return false, nil
		}
		if err != nil || !head.Head().Covers(file.Record.Origin) {
			return false, err
		}
	}
	now, err := l.records.Confirmed(file.Key, RecordTimeout)
	if errors.Is(err, coord.ErrNoSuchBucket) {
		return false, nil
	}
	return err == nil && now.Origin == file.Record.Origin && slices.Equal(now.Blobs, file.Record.Blobs), err
}

// Mark sets or clears the flag that says that a file is lost.
func (l Locator) Mark(file *record.Entry, lost bool) error {
	if file.Record.Lost == lost {
		return nil
	}
	return l.records.MarkLost(file.Key, file.Record.Origin, lost, RecordTimeout)
}

// askOnce looks for the bytes of a file that is marked as lost, before any is sent. They may have come back with a disk.
func (l Locator) askOnce(file *record.Entry, extents []blob.Extent, wholeFile bool) error {
	counts := (&blob.Census{Client: l.files.Blobs}).Take(extents)
	if slices.ContainsFunc(counts, func(c blob.Count) bool { return !c.Readable() }) {
		if same, _ := l.Unchanged(file); same {
			return ErrLost
		}
	} else if wholeFile {
		_ = l.Mark(file, false) // the next read or audit tries again
	}
	return nil
}
