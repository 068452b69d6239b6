package holder

import (
	"strings"
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// answers reads one word for each server from 1 on: c for a copy, a digit for a shard, - for nothing, ? for no answer.
func answers(g *config.Group, text string) (s shown, heardAll bool) {
	s.group = g
	for i, word := range strings.Fields(text) {
		a := answer{member: config.ServerID(i + 1)}
		for _, piece := range strings.Trim(word, "-?") {
			if piece == 'c' {
				a.kinds |= record.Copy.Set()
			} else {
				a.kinds |= record.ShardKind(int(piece - '0')).Set()
			}
		}
		if word != "?" {
			s.by = append(s.by, a)
		}
	}
	return s, !strings.Contains(text, "?")
}

func TestWhatTheAnswersCallFor(t *testing.T) {
	holders, code := []config.ServerID{1, 2, 3, 4, 5, 6}, config.NewCode(3, 3)
	copies, wide := &config.Group{Holders: holders[:3]}, &config.Group{Holders: holders, Code: code}
	stopped, moving := &config.Group{Holders: holders, Code: code}, &config.Group{Holders: holders, Code: code, Epoch: 1}
	const holder, former = 1, 7
	shard := record.ShardKind(0)
	for _, test := range []struct {
		group   *config.Group
		self    config.ServerID
		kind    record.PieceKind
		answers string
		want    step
	}{
		{copies, holder, record.Copy, "c - -", keep},
		{copies, holder, record.Copy, "- c ?", fetch},
		{copies, holder, record.Copy, "- - ?", open},
		{copies, holder, record.Copy, "- - -", nowhere},

		{wide, holder, record.Copy, "0 c1 2 3 4 -", fetch},
		{wide, holder, record.Copy, "0 c1 2 3 4 ?", fetch},
		{wide, holder, record.Copy, "0 c1 2 3 5 4", fetch},
		{wide, holder, record.Copy, "0 c1 2 3 4 5", coded},
		{stopped, holder, record.Copy, "0 c1 2 3 4 5", fetch},
		{wide, holder, record.Copy, "- 1 2 3 4 5", gone},

		{wide, holder, shard, "- 1 2 - - - 0", fetch},
		{wide, holder, shard, "- 1 2 3 ? ?", rebuild},
		{wide, holder, shard, "- c - - - 5", rebuild},
		{wide, holder, shard, "- c c - - -", gone},
		{wide, holder, shard, "- 1 2 - - ?", open},
		{wide, holder, shard, "- 1 2 - - - 2", nowhere},
		{wide, holder, shard, "- 1 - - - - 0", nowhere},

		{copies, former, record.Copy, "c c c - - - c", drop},
		{copies, former, record.Copy, "c c - - - - c", handBack},
		{copies, former, record.Copy, "c c ? - - - c", keep},
		{copies, former, record.Copy, "- - ? - - - c", handBack},
		{wide, former, record.Copy, "0 1 2 3 4 5 c", drop},
		{wide, former, record.Copy, "0 1 2 3 4 - c", handBack},
		{wide, former, shard, "0 ? ? ? ? ? 0", drop},
		{wide, former, shard, "- 01 2 3 4 5 0", handBack},
		{moving, former, shard, "- 1 2 3 - - 0", keep},
		{moving, former, shard, "- 1 2 - - - 0", handBack},
	} {
		s, heardAll := answers(test.group, test.answers)
		at := standpoint{self: test.self, codes: test.group.IsWide() && test.group != stopped, heardAll: heardAll}
		if test.self == former {
			at.surplus = test.kind.Set()
		}
		if got := plan(s, test.kind, at); got != test.want {
			t.Errorf("the %v of server %d, with %q: got step %d, want %d",
				test.kind, test.self, test.answers, got, test.want)
		}
	}
}
