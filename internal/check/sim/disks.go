package sim

import (
	"fmt"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/store/pieces"
)

// bay holds one of a server's further disks, which have only pieces.
type bay struct {
	disk *disk.Mem
	size int64
	// absent says that a server which starts now does not find the disk, and gone that none ever will.
	absent, gone bool
	backup       *disk.Mem
	backedUp     time.Duration
}

// addBays gives a new server its further disks, each larger than the last.
func (s *sim) addBays(n *node) {
	for i := range s.furtherDisks {
		b := &bay{size: n.size * int64(2+i)}
		n.bays = append(n.bays, b)
		s.load(n, b, disk.NewMem(s.Rand))
	}
}

// load puts a disk in a bay.
func (s *sim) load(n *node, b *bay, d *disk.Mem) {
	b.disk, n.frozenPieces = d, nil
	s.wire(n, d, b.size)
}

func (s *sim) wire(n *node, d *disk.Mem, size int64) {
	d.SetCapacity(size)
	d.SetSyncTime(s.syncTime)
	d.OnSync(func() {
		s.changed = true
		s.jolt(n, s.pJolt/4)
	})
}

// disks returns all of a server's disks, with the one that has the records first.
func (n *node) disks() []*disk.Mem {
	all := []*disk.Mem{n.disk}
	for _, b := range n.bays {
		all = append(all, b.disk)
	}
	return all
}

func (s *sim) someDisk(n *node) *disk.Mem { return world.Pick(s.World, n.disks()...) }

func (n *node) diskName(i int) string { return fmt.Sprint(n.name, "/", i) }

// mountPieces returns what a server that starts now finds.
func (n *node) mountPieces(ring keyfile.Ring) (mounted []pieces.Disk) {
	n.pieceLoss.hidden = n.hidesPieceLoss()
	for i, d := range n.disks() {
		if i > 0 && n.bays[i-1].absent {
			mounted = append(mounted, pieces.Absent(n.diskName(i)))
		} else {
			mounted = append(mounted, pieces.WithRing(pieces.Memory(n.diskName(i), n.process, d.Folder(piecesFolder)), ring))
		}
	}
	return mounted
}
