package mirror

import (
	"strings"
	"testing"
)

func TestOneSourceDeletesNoCopyOfAnothersFile(t *testing.T) {
	v := newMove(t, "a")
	v.run("1 copied, 0 unchanged, 0 deleted")
	first := v.from
	v.from = &fake{buckets: map[string]map[string]*fakeFile{bucket: {}}}
	if why := v.run("0 copied, 0 unchanged, 0 deleted, not a"); !strings.Contains(why, "kept") {
		t.Errorf("the run fails with %q", why)
	}
	v.from = first
	v.expectEqual()
}
