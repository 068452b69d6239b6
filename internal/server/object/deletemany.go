package object

import (
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/quota"
)

// These calls are about the plain deletes of some keys in a bucket, at least one. Without versions, those share their messages.

func (s *Service) deletesOf(c access.Caller, bucket string, keys []string) (deletes []coord.Delete) {
	for _, key := range keys {
		deletes = append(deletes, coord.Delete{Records: s.Gate.PassTo(c, access.Write, key).Records, Ref: coord.Named(bucket, key)})
	}
	return deletes
}

// ReserveDeletes is Reserve for each key.
func (s *Service) ReserveDeletes(c access.Caller, bucket string, keys []string) ([]coord.Reservation, error) {
	return coord.ReserveAll(s.deletesOf(c, bucket, keys), c.Call)
}

// PlaceDeletes takes a place for each key, which only DeleteAll may use. It fails only with coord.ErrLate.
func (s *Service) PlaceDeletes(c access.Caller, bucket string, keys []string) (places []*coord.Place, _ error) {
	deletes, waited := s.deletesOf(c, bucket, keys), s.Gate.Pass(c).Waited()
	for i, key := range keys {
		places = append(places, coord.NewPlace(key, waited))
		deletes[i].Write.Place = places[i]
	}
	return places, coord.TakePlaces(deletes)
}

// DeleteAll is Write for each delete, which has a reservation or a place and no condition. All have one client.
func (s *Service) DeleteAll(c access.Caller, writes []Write) ([]record.Ballot, []error) {
	origins := make([]record.Ballot, len(writes))
	deletes, rooms := make([]coord.Delete, len(writes)), make([]*quota.Charge, len(writes))
	_, bucket, err := s.Gate.PassTo(c, access.Write, writes[0].Key).Records.FindBucket(writes[0].Bucket)
	if err != nil {
		return origins, slices.Repeat([]error{err}, len(writes))
	}
	for i, req := range writes {
		p := s.Gate.PassTo(c, access.Write, req.Key)
		w := p.Gated(coord.Write{Abandoned: req.Abandoned, Reserved: req.Reserved, Place: req.Place})
		rooms[i] = s.Quotas.Charge(record.Key{Bucket: bucket.ID, Name: req.Key}, quota.Delete)
		if !c.Unmetered {
			w.HasRoom = rooms[i].Confirm // for a marker, if versioning has just been enabled
		}
		deletes[i] = coord.Delete{Records: p.Records, Ref: coord.Named(req.Bucket, req.Key), Write: w}
	}
	written, errs := coord.DeleteAll(deletes)
	for i, req := range writes {
		rooms[i].End(errs[i])
		if errs[i] != nil {
			continue
		}
		origins[i] = written[i].Record.Origin
		s.clearUpAfter(&written[i])
		if req.Made != nil {
			*req.Made = written[i].Version
		}
	}
	return origins, errs
}
