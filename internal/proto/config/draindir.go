package config

// DirDrain is the disk that a plan empties onto its server's other disks.
type DirDrain struct {
	Server ServerID
	Dir    string
	Stage  DirStage
}

// DirStage is how far the drain of a disk has come.
type DirStage uint8

// The stages, in order.
const (
	MakingRoom DirStage = iota // the plan's start, or its handovers, are awaited
	Emptying                   // the server is to empty the disk
	Emptied                    // nothing needs the disk, and the plan has no say over another that takes its place
)

// DrainsDir reports whether a plan has yet to empty a disk.
func (p *Plan) DrainsDir() bool {
	return p.Disk != nil && p.Disk.Stage != Emptied && p.Cancelled == nil
}

// DirDrains returns the plans that have yet to empty a disk of a server.
func (c *Config) DirDrains(server ServerID, dir string) (plans []*Plan) {
	for p := range c.Plans() {
		if p.DrainsDir() && p.Disk.Server == server && p.Disk.Dir == dir {
			plans = append(plans, p)
		}
	}
	return plans
}
