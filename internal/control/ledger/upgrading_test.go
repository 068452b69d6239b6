package ledger

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
)

// The redeploy has stopped s2, and s3 is dead.
func TestTheConfigChangesWithOneFaultBesideTheRedeployThatUpgrades(t *testing.T) {
	changes := func(level format.Level) bool {
		d := config.Delta{Format: level, Redeploy: &config.Redeploy{Driver: 1, Turns: []config.Turn{{Server: 2, Stage: config.Stopping, Excused: true}}}}
		for i, zone := range strings.Split("abca", "") {
			d.Boots = append(d.Boots, config.Boot{Name: fmt.Sprint("s", i+1), Zone: zone})
		}
		c, _, err := new(config.Config).Apply(d.Encode())
		return electorateOf(must(c, err)).canShow(func(s *config.Server) bool { return s.Zone == "a" })
	}
	if !changes(format.Six) {
		t.Fatal("the config cannot change even in format 6")
	}
	var broken error
	if !changes(format.Five) {
		broken = errors.New("two of the three servers that stay cannot have the config change")
	}
	known.Bug(t, broken)
}
