package events

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"baton.example/baton/internal/proto/api"
)

const (
	// postedFor is the least time for which an event is remembered. Servers keep their changes for an hour.
	postedFor = 2 * time.Hour
	// postedTable begins no row of knownFiles, since no bucket's id is that high.
	postedTable = 0xff
)

// postedEvents has the sequencer that the webhook has last taken of each recent key. A write is in three logs, which need
// not show it in the same pass, and comes again when its route moves. Without this it would be posted each time.
//
// A row's key is a period of postedFor and a row of knownFiles, so that a whole period is forgotten in one step.
type postedEvents struct {
	db *pebble.DB
	// period is the one in which an event was last noted.
	period uint64
}

func currentPeriod() uint64 { return uint64(time.Now().Unix() / int64(postedFor.Seconds())) }

func startOf(period uint64) []byte { return binary.BigEndian.AppendUint64([]byte{postedTable}, period) }

// without returns the changes that differ from the last one of their keys.
func (p *postedEvents) without(changes []api.FileChange) (fresh []api.FileChange, _ error) {
	period := currentPeriod()
	for _, c := range changes {
		last, closer, err := p.db.Get(append(startOf(period), rowOf(c)...))
		if errors.Is(err, pebble.ErrNotFound) {
			last, closer, err = p.db.Get(append(startOf(period-1), rowOf(c)...))
		}
		if string(last) != c.Sequencer {
			fresh = append(fresh, c)
		}
		if err == nil {
			err = closer.Close()
		}
		if err != nil && !errors.Is(err, pebble.ErrNotFound) {
			return nil, err
		}
	}
	return fresh, nil
}

// add must come after the changes are posted. So a crash can only repeat one.
func (p *postedEvents) add(changes []api.FileChange) error {
	batch, period := p.db.NewBatch(), currentPeriod()
	if period != p.period {
		_ = batch.DeleteRange(startOf(0), startOf(period-1), nil) // only an indexed batch can fail
		p.period = period
	}
	for _, c := range changes {
		_ = batch.Set(append(startOf(period), rowOf(c)...), []byte(c.Sequencer), nil)
	}
	return errors.Join(batch.Commit(pebble.Sync), batch.Close())
}
