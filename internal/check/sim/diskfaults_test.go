package sim

import (
	"testing"
)

// The checks count the pieces of an absent disk. A backup that stayed absent would hold pieces that no server could drop.
func TestABackupOfADiskThatHasGoneIsMounted(t *testing.T) {
	s := newLabelled(t, 1, true)
	n := s.nodes[0]
	b := n.bays[0]
	b.backup = b.disk.Clone(s.Rand)
	for _, fault := range []Mark{diskGone, diskRolledBack} {
		s.kill(n)
		s.replaceBay(n, b, fault)
		s.boot(n)
		s.awaitOrFail(t, "the boot", n.serving)
		if err := n.pieces.Disks()[1].Err; (err != nil) != (fault == diskGone) {
			t.Errorf("%s: the disk's error is %v", fault, err)
		}
	}
}
