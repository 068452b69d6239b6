package sim

import (
	"testing"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// The first attempt's answer is lost. Without versions, a plain save keeps no lineage that would show it.
func TestARetriedCreateFindsItsWorkBeneathAPlainSave(t *testing.T) {
	s := newSlowWriter(t)
	create := writeK(object.Write{If: ifAbsent, Call: coord.Call{Name: "one call"}})
	s.do(t, s.n, create)
	s.do(t, s.n, create)
	s.do(t, s.n, saveK("plain", nil))
	known.Bug(t, only(t, object.ErrPrecondition, s.try(s.n, create)))
}
