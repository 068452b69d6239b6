package orders

import (
	"cmp"
	"fmt"
	"strings"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// NoteChange adds to the draft who gave the order that has just changed it.
func NoteChange[Args any](d *Draft, from *wire.Admin, args *Args) {
	arguments, wanted := "", true
	if a, ok := any(args).(api.Logged); ok {
		arguments, wanted = a.Arguments()
	}
	if !wanted {
		return
	}
	entry := config.Change{
		Time: d.Now, By: fmt.Sprintf("%.100s", cmp.Or(from.By, "unknown")), Order: fmt.Sprintf("%.200s", strings.TrimSpace(from.Command+" "+arguments)),
	}
	if keys := d.Delta.CreateKeys; from.Command == api.CommandCreateKey && len(keys) > 0 {
		entry.Order += ": " + keys[len(keys)-1].ID.String()
	}
	if len(d.Delta.PutPlans) > 0 {
		entry.Plan = d.Delta.PutPlans[0].ID
	}
	d.Delta.Changes = append(d.Delta.Changes, entry)
}
