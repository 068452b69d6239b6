package disk

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/sys/env"
)

// Mem is a disk in memory. It outlives the processes that mount it, and is deterministic given its random source.
type Mem struct {
	*device

	mounted *mount // nil if no process has the disk
	// names is the directory that a process sees, and syncedNames the one on the device.
	names, syncedNames map[string]*inode
	index              memIndexState
}

// device is what a disk's folders share: its room, its speed and its faults.
type device struct {
	mu       sync.Mutex
	rand     *rand.Rand
	capacity int64
	syncTime time.Duration
	onSync   func()
	failSync bool
	refuses  float64
	punchErr error
	folders  []*Mem
}

// NewMem returns an empty disk of 1 TiB whose syncs take up to a millisecond.
func NewMem(r *rand.Rand) *Mem {
	return (&device{rand: r, capacity: 1 << 40, syncTime: time.Millisecond}).folder(0)
}

// Folder returns the nth directory of the disk, which has an index of its own. NewMem, Clone and Synced return number 0.
// Mount and FolderSize take one folder. Every other method acts on the whole disk.
func (m *Mem) Folder(n int) *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.folder(n)
}

func (d *device) folder(n int) *Mem {
	for len(d.folders) <= n {
		d.folders = append(d.folders, &Mem{device: d, names: map[string]*inode{}, syncedNames: map[string]*inode{}, index: newMemIndexState()})
	}
	return d.folders[n]
}

func (d *device) eachFolder(f func(*Mem)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, folder := range d.folders {
		f(folder)
	}
}

// Mount gives the disk to a process. Any process that had it before is treated as killed.
func (m *Mem) Mount(rt env.Runtime) (FS, Index) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kill()
	m.mounted = &mount{disk: m, rt: rt}
	return m.mounted, memIndex{m.mounted}
}

// Kill ends the process that has the disk: its calls fail from now on. Its unsynced writes stay in the page cache,
// and the index falls back to some point since its last flush.
func (m *Mem) Kill() { m.eachFolder((*Mem).kill) }

func (m *Mem) kill() {
	m.mounted = nil
	m.index.crash()
}

// PowerLoss is Kill, and also keeps, tears or drops each unsynced write, and keeps or undoes each unsynced name.
func (m *Mem) PowerLoss() { m.eachFolder((*Mem).losePower) }

func (m *Mem) losePower() {
	m.kill()
	all := maps.Clone(m.syncedNames)
	maps.Copy(all, m.names)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		n := m.names[name]
		if m.rand.IntN(2) == 0 {
			n = m.syncedNames[name]
		}
		delete(m.names, name)
		if n != nil {
			n.losePower(m.rand)
			m.names[name] = n
		}
	}
	m.syncedNames = maps.Clone(m.names)
}

// FailSync makes the next sync of a file fail. As on Linux, the writes that it covered stay readable, and no later
// sync stores them unless they are written again.
func (m *Mem) FailSync() { m.locked(func() { m.failSync = true }) }

// RefuseRoom makes a share of all writes, punches and syncs fail with ErrNoSpace, whatever is free, as under a quota on
// a file system that copies on write. Such a sync loses writes as after FailSync.
func (m *Mem) RefuseRoom(share float64) { m.locked(func() { m.refuses = share }) }

func (d *device) refusal() error {
	if d.refuses > 0 && d.rand.Float64() < d.refuses {
		return ErrNoSpace
	}
	return nil
}

// ForbidHoles makes Punch fail with ErrNoHoles.
func (m *Mem) ForbidHoles() { m.locked(func() { m.punchErr = ErrNoHoles }) }

// SetCapacity sets the size of the device. Below what is in use, it is as if someone else had filled the disk.
func (m *Mem) SetCapacity(bytes int64) { m.locked(func() { m.capacity = bytes }) }

// SetSyncTime sets the longest time that a sync takes. Each takes between half of that and all of it.
func (m *Mem) SetSyncTime(d time.Duration) { m.locked(func() { m.syncTime = d }) }

// OnSync has f called during every sync and flush, before it takes effect. f may call any method of m.
func (m *Mem) OnSync(f func()) { m.locked(func() { m.onSync = f }) }

// Rot flips one bit of a random synced byte that is not zero, and reports whether it found one.
func (m *Mem) Rot() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	var files []*inode
	var total int
	for _, folder := range m.folders {
		for _, name := range slices.Sorted(maps.Keys(folder.names)) {
			files = append(files, folder.names[name])
			total += folder.names[name].syncedLen()
		}
	}
	for try := 0; try < 1000 && total > 0; try++ {
		i, at := 0, m.rand.IntN(total)
		for ; at >= files[i].syncedLen(); i++ {
			at -= files[i].syncedLen()
		}
		if n := files[i]; n.synced[at] != 0 {
			bit := byte(1) << m.rand.IntN(8)
			n.synced[at] ^= bit
			n.cached[at] ^= bit
			return true
		}
	}
	return false
}

// Clone returns an unmounted copy of the disk as it is now, page cache included, that draws from r.
func (m *Mem) Clone(r *rand.Rand) *Mem { return m.copyWith(r, (*Mem).cloneTo) }

func (d *device) copyWith(r *rand.Rand, copyFolder func(from, to *Mem)) *Mem {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := &device{rand: r, capacity: d.capacity, syncTime: d.syncTime}
	for i, folder := range d.folders {
		copyFolder(folder, c.folder(i))
	}
	return c.folder(0)
}

func (m *Mem) cloneTo(c *Mem) {
	c.index = m.index
	for name, n := range m.names {
		c.names[name] = n.clone()
	}
	for name, n := range m.syncedNames {
		c.syncedNames[name] = c.names[name]
		if n != m.names[name] {
			c.syncedNames[name] = n.clone()
		}
	}
}

// Synced is Clone with only what is certainly on the device: the worst that a power loss could leave.
func (m *Mem) Synced(r *rand.Rand) *Mem { return m.copyWith(r, (*Mem).copySyncedTo) }

func (m *Mem) copySyncedTo(c *Mem) {
	c.index = memIndexState{m.index.flushed, m.index.flushed, m.index.flushed}
	for name, n := range m.syncedNames {
		c.names[name] = &inode{cached: slices.Clone(n.synced), synced: slices.Clone(n.synced)}
	}
	c.syncedNames = maps.Clone(c.names)
}

func (m *Mem) locked(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f()
}

// FolderSize returns the bytes that this folder's files take.
func (m *Mem) FolderSize() (size int64) {
	m.locked(func() { size = m.size() })
	return size
}

func (m *Mem) size() (size int64) {
	for _, n := range m.names {
		size += n.used()
	}
	return size
}

func (d *device) free() int64 {
	free := d.capacity
	for _, folder := range d.folders {
		free -= folder.size()
	}
	return max(free, 0)
}

// mount is one process's hold on a Mem.
type mount struct {
	disk *Mem
	rt   env.Runtime
}

// do runs f under the disk's lock, unless the process is dead.
func (p *mount) do(f func(m *Mem) error) error {
	p.disk.mu.Lock()
	defer p.disk.mu.Unlock()
	if p.disk.mounted != p {
		return fs.ErrClosed
	}
	return f(p.disk)
}

// sync takes the time of a sync, and then runs f.
func (p *mount) sync(f func(m *Mem) error) error {
	var hook func()
	var d time.Duration
	err := p.do(func(m *Mem) error {
		hook, d = m.onSync, m.syncTime/2+time.Duration(m.rand.Int64N(int64(m.syncTime/2)+1))
		return nil
	})
	if err != nil {
		return err
	}
	if d > 0 {
		env.Sleep(p.rt, d)
	}
	if hook != nil {
		hook()
	}
	return p.do(f)
}

func (p *mount) List() (names []string, err error) {
	err = p.do(func(m *Mem) error {
		names = slices.Sorted(maps.Keys(m.names))
		return nil
	})
	return names, err
}

func (p *mount) Create(name string) (File, error) {
	f := memFile{p, &inode{}}
	return f, p.do(func(m *Mem) error {
		m.names[name] = f.inode
		return nil
	})
}

func (p *mount) Open(name string) (f File, err error) {
	err = p.do(func(m *Mem) error {
		if m.names[name] == nil {
			return &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
		}
		f = memFile{p, m.names[name]}
		return nil
	})
	return f, err
}

func (p *mount) Remove(name string) error {
	return p.do(func(m *Mem) error {
		if m.names[name] == nil {
			return &fs.PathError{Op: "remove", Path: name, Err: fs.ErrNotExist}
		}
		delete(m.names, name)
		return nil
	})
}

func (p *mount) SyncDir() error {
	return p.sync(func(m *Mem) error {
		m.syncedNames = maps.Clone(m.names)
		return nil
	})
}

func (p *mount) Space() (free, total int64, err error) {
	err = p.do(func(m *Mem) error {
		free, total = m.free(), m.capacity
		return nil
	})
	return free, total, err
}

func (p *mount) Device() uint64 { return 0 }
func (p *mount) Close() error   { return nil }
