package mirror

import (
	"context"
	"fmt"
)

// ofName is where the state keeps the birth under which it has the notes of the destination's bucket of this name.
func ofName(bucket string) place { return place{bucket, -5} }

// recallBucket returns the place and the note of a bucket that the destination lists with this date.
func (m *Mirror) recallBucket(ctx context.Context, bucket string, listed birth) (place, *note, error) {
	at, err := m.placeOf(ctx, bucket, listed)
	if err != nil {
		return at, nil, err
	}
	known, err := m.memory.recall(at, "")
	return at, known, err
}

// placeOf returns where the bucket's notes are.
// Some stores move a bucket's date as its files change, and there the notes stay under the first one.
func (m *Mirror) placeOf(ctx context.Context, bucket string, listed birth) (place, error) {
	present := place{bucket, listed}
	named, err := m.memory.recall(ofName(bucket), "")
	if err != nil || m.Restore || named == nil || listed == named.Source {
		return present, err
	}
	first := place{bucket, named.Source}
	switch same, err := m.isStill(ctx, first); {
	case err != nil:
		return present, fmt.Errorf("listing the destination: %w", err)
	case same:
		return first, nil
	}
	return present, nil
}

// isStill reports whether the notes hold for the destination's bucket, though its date has moved.
// The proof is a file that has the bytes that a run has left, since such a store may move its date too.
// An empty bucket has no file that they could misjudge.
func (m *Mirror) isStill(ctx context.Context, first place) (bool, error) {
	files, err := list(ctx, m.To, first.bucket)
	if err == nil && !files.look.exists() {
		store, err := m.To.standing(ctx, "", "")
		return store.point == "", err // Baton moves no date
	}
	for ; err == nil && files.look.exists(); err = files.advance(ctx) {
		known, err := m.memory.recall(first, files.key)
		if err != nil || known != nil && (known.To == files.look || known.To.Size > 0 && known.To.hasBytesOf(files.look)) {
			return err == nil, err
		}
	}
	return false, err
}

// notePlace lets placeOf find the bucket's notes again.
func (b *job) notePlace() error {
	named, err := b.memory.recall(ofName(b.bucket), "")
	if err != nil || b.Restore || named != nil && named.Source == b.born {
		return err
	}
	return b.memory.remember(ofName(b.bucket), "", note{Source: b.born})
}
