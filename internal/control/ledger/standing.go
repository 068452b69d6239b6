package ledger

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/sys/tip"
)

// standing says whether an archive still holds all that its member has synced. No archive can tell that by itself.
type standing uint8

const (
	whole    standing = iota // by its tip, or it has been replaced since the start. An older program says this of any.
	inDoubt                  // its machine has rebooted, and may have come back with an old disk
	wentBack                 // it falls short of its tip
)

// judgeBy sets the archive's standing, and keeps the tip from now on. It comes before any change.
func (a *archive) judgeBy(t *tip.File) {
	a.tip = t
	switch last := t.Last(); {
	case last == tip.Mark{}:
		a.standing.Store(uint32(inDoubt))
	case a.contents().rank().compare(rank{epoch(last.Run), config.Version(last.Step)}) < 0:
		a.standing.Store(uint32(wentBack))
	}
}

// noteWhole follows the sync of contents that hold all of their epoch so far, and comes before anybody is told of them.
func (a *archive) noteWhole(c *contents) {
	if a.tip != nil {
		a.tip.Set(tip.Mark{Run: uint64(c.Epoch), Step: uint64(c.version())})
	}
	a.standing.Store(uint32(whole))
}

func stands(as standing) func(answer[status]) bool {
	return func(member answer[status]) bool { return member.value.Rank.Epoch > 0 && member.value.Standing == as }
}
