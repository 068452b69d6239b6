package control

import (
	"errors"
	"testing"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/orders"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

func TestAnImportWaitsForAFormatThatHoldsItsRules(t *testing.T) {
	for _, order := range []api.Bucket{{Lifecycle: []config.LifecycleRule{{}}}, {Versioning: record.Enabled}} {
		for level := format.OldestPeer; level <= format.Newest; level++ {
			d := &orders.Draft{Draft: &core.Draft{Config: &config.Config{}}}
			d.Config.Format = level
			if _, err := d.ImportBucket(&order); errors.Is(err, api.ErrTooNew) != (level < format.Five) {
				t.Errorf("in format %d, %+v gets %v", level, order, err)
			}
		}
	}
}
