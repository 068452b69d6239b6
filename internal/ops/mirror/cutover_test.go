package mirror

import (
	"fmt"
	"testing"

	"baton.example/baton/internal/check/known"
)

// Nothing tells the mirror that the apps have moved, and that the old store is no longer to be believed.
func TestARunAfterTheCutoverNeitherDeletesNorRevives(t *testing.T) {
	for name, mislead := range map[string]func(*move){
		"the old store has lost a file": func(v *move) { v.from.save("kept", nil) },
		"the state is new":              func(v *move) { v.state = v.TempDir() },
	} {
		t.Run(name, func(t *testing.T) {
			v := newMove(t, "kept", "deleted")
			v.run("2 copied, 0 unchanged, 0 deleted")
			v.to.save("deleted", nil)
			mislead(v)
			m := &Mirror{From: clientOf(t, v.from), To: clientOf(t, v.to), State: v.state, Delete: true, Source: fmt.Sprintf("%p", v.from)}
			if _, err := m.Run(t.Context()); err != nil {
				t.Fatal(err)
			}
			var broken error
			if files := v.to.buckets[bucket]; files["kept"] == nil || files["deleted"] != nil {
				broken = fmt.Errorf("the apps' file is there: %v; the one that they deleted: %v", files["kept"] != nil, files["deleted"] != nil)
			}
			known.Bug(t, broken)
		})
	}
}
