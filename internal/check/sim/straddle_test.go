package sim

import (
	"testing"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

func TestARetrySucceedsThoughVersioningHasBeenEnabledSince(t *testing.T) {
	for _, mode := range []record.Versioning{record.Enabled, record.Suspended} {
		for want, write := range map[string]func(object.Write) func(*session) error{"-": writeK, "": deleteKAs} {
			s := newUnversionedScene(t)
			s.save("old")
			attempt := func(first bool) {
				s.do(t, s.n, write(object.Write{If: ifAnything, Call: coord.Call{Name: "save", First: first}}))
			}
			attempt(true)
			s.setMode(mode)
			attempt(false)
			s.expect(want)
		}
	}
}

func deleteKAs(w object.Write) func(*session) error {
	return func(c *session) error {
		w.Bucket, w.Key = "b", "k"
		_, err := c.Write(w)
		return err
	}
}

// The first attempt's record is on one owner, which the reader does not hear.
func TestARetryDestroysNoFileThatWasReadWithVersioning(t *testing.T) {
	s := newUnversionedScene(t)
	s.save("old")
	attempt := func(first bool) func(*session) error {
		return writeK(object.Write{If: ifAnything, Call: coord.Call{Name: "save", First: first}})
	}
	s.block(scans(), commits().notTo(s.a))
	s.begin(attempt(true))
	s.kill(s.n)
	s.block(scans().to(s.a), queries().to(s.a))
	s.enable()
	s.expectTags(record.VersionRef{}, "old", "")
	s.block()
	s.Run(aWhile)
	s.do(t, s.other, attempt(false))
	s.expect("- old")
}

func TestTheRetryOfADeleteFromBeforeVersioningNamesNoMarker(t *testing.T) {
	s := newUnversionedScene(t)
	s.save("old")
	var made record.VersionRef
	attempt := func(first bool) {
		s.do(t, s.n, deleteKAs(object.Write{If: ifAnything, Call: coord.Call{Name: "delete", First: first}, Made: &made}))
	}
	attempt(true)
	s.enable()
	s.save("new")
	attempt(false)
	if !made.IsZero() {
		t.Errorf("the retry names the marker %v", made)
	}
	s.expect("new")
}
