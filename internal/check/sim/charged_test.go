package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

func TestAPageEndsWhenItsTimeIsUp(t *testing.T) {
	const deleted = 30_000
	f := newBigFolder(t, 4)
	f.store(0, 1, true)
	f.store(1, deleted, false)
	f.store(deleted, deleted+1, true)
	f.kill(f.node(f.config.Route(1).Last().Owners[0]))
	var names []string
	for s, last := (coord.Selection{Limit: 10, Within: time.Nanosecond}), false; !last; {
		f.requests = 0
		f.do(t, f.outsider(), func(c *session) error {
			page, err := c.List("b", s)
			for _, file := range page.Files {
				names = append(names, file.Name)
			}
			s.From, last = page.Next, page.Last
			return err
		})
		if f.requests > 12 {
			t.Fatalf("a page with no time took %d requests", f.requests)
		}
	}
	if !slices.Equal(names, []string{folderName(0), folderName(deleted)}) {
		t.Errorf("the pages have %q", names)
	}
}

// Such an owner fills each of its answers with one deleted file, so a round passes next to nothing.
// The page takes 5 s, and gets half of the time that a client's page has.
func TestAnOwnerThatHasMissedDeletesEndsNoPageEarly(t *testing.T) {
	const deleted = 1000
	f := newBigFolder(t, 3)
	f.store(0, deleted+1, true)
	f.net.Meddle = func(p *world.Packet) { p.Lost = p.Lost || scans()(p) }
	all := f.nodes
	f.nodes = all[1:]
	f.store(0, deleted, false)
	f.nodes = all
	f.kill(all[2])
	f.page(all[0], coord.Selection{Limit: 1, Within: 10 * time.Second}, deleted)
}

func TestAPassThatHasNoMemoryLeavesItsOtherChangesToTheNext(t *testing.T) {
	const files, room = 10, 3
	s := scripted(t, 4, time.Hour, "b")
	var request api.Pass
	s.passOn(t, &request)
	for i := range files {
		s.do(t, s.nodes[0], putOf("b", fmt.Sprint(i), 10))
	}
	shown := map[string]bool{}
	for range files {
		charged := 0
		caller := access.Caller{Listing: func(*coord.Listed) error {
			charged++
			if charged > room {
				return errors.New("no memory")
			}
			return nil
		}}
		s.do(t, s.nodes[0], func(*session) error {
			passed, err := s.nodes[0].changes.Pass(caller, request)
			if err != nil {
				return err
			} else if len(passed.Changes) > room {
				return fmt.Errorf("memory for %d changes held %d", room, len(passed.Changes))
			}
			for _, c := range passed.Changes {
				shown[c.Key] = true
			}
			request.Checkpoint = passed.Checkpoint
			return nil
		})
	}
	if len(shown) != files {
		t.Errorf("the passes show %d of %d files", len(shown), files)
	}
}
