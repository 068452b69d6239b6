package object

import (
	"errors"
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
)

// AnnounceTags confirms a row, and then commits a head that says that the key's versions have been edited (rule T4).
// That is needless if the head which carried the row has won.
func (s *Service) AnnounceTags(k record.Key) error {
	row, err := s.Records.Get(coord.ByID(k), false)
	if err != nil || !row.Record.Live {
		return err
	}
	carrier := row.Record.Ballot
	isNeeded := func(head *record.Record) error {
		hasWon := head.Origin == carrier || slices.Contains(head.Lineage, carrier)
		if hasWon || !head.Head().Covers(row.Record.Origin) {
			return errFinished
		}
		return nil
	}
	_, err = s.Records.Put(coord.ByID(k.OfBytes()), coord.Write{Removal: new(coord.Removal), If: isNeeded})
	if errors.Is(err, errFinished) {
		return nil
	}
	return err
}
