package holder

import (
	"regexp"
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// Rule D4. In each scene the first holder drops group 1.
func TestEveryDropOfAWholeGroupIsLoggedWithItsReason(t *testing.T) {
	for want, scene := range map[string]func(r *rig, a, b, c *server){
		`has no slot, `: func(r *rig, a, b, c *server) {
			r.fill(2, a, b, c)
			r.move(r.servers[3:6]...)
			r.awaitComplete()
		},
		`has been deleted, `: func(r *rig, a, _, _ *server) {
			r.put(a) // a stray, which was never acknowledged to a client
			r.change(config.Delta{SealGroups: []record.GroupID{1}})
			r.awaitComplete()
			r.change(config.Delta{DeleteGroups: []record.GroupID{1}})
		},
		`is with the holders or dead`: func(r *rig, a, b, c *server) {
			_, plugIn := r.salvagedWithout(a, b, c)
			plugIn()
		},
	} {
		r, a, b, c := newRig(t)
		scene(r, a, b, c)
		r.wait(aWhile)
		if groups := a.holder.Pieces.Groups(); len(groups) > 0 {
			t.Fatalf("%s: it still has %v", want, groups)
		}
		if !regexp.MustCompile(`level=INFO msg="dropping a group" group=1 reason=".*` + want).MatchString(a.logged.String()) {
			t.Errorf("no drop is logged with %s:\n%s", want, &a.logged)
		}
	}
}
