package records

import (
	"container/list"
	"io/fs"
	"sync"

	"baton.example/baton/internal/store/disk"
)

// fileCache keeps the segments that were read last open. A file closes only when its last reader has finished.
type fileCache struct {
	disk  disk.FS
	limit int
	// unreadable is what the device has failed to read through it.
	unreadable unreadableKeys

	mu     sync.Mutex
	open   map[segmentID]*openFile // nil after close
	recent list.List               // of segmentID, the last used first
}

type openFile struct {
	disk.File
	element *list.Element
	holders int // the readers, and the cache itself
}

func newFileCache(d disk.FS) *fileCache {
	return &fileCache{disk: d, limit: disk.CachedFiles(), open: map[segmentID]*openFile{}}
}

func (c *fileCache) read(id segmentID, into []byte, offset int64) error {
	return c.use(id, func(f disk.File) error {
		_, err := f.ReadAt(into, offset)
		return err
	})
}

func (c *fileCache) punch(at place) error {
	return c.use(at.segment(), func(f disk.File) error { return f.Punch(at.Pos.Offset(), int64(at.Len)) })
}

func (c *fileCache) use(id segmentID, do func(disk.File) error) error {
	f, err := c.hold(id)
	if err != nil {
		return err
	}
	err = do(f.File)
	c.mu.Lock()
	last := f.letGo()
	c.mu.Unlock()
	last.close()
	return err
}

func (c *fileCache) hold(id segmentID) (*openFile, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil {
		return nil, fs.ErrClosed
	}
	f := c.open[id]
	if f == nil {
		file, err := c.disk.Open(id.fileName())
		if err != nil {
			return nil, err
		}
		f = &openFile{file, c.recent.PushFront(id), 1}
		c.open[id] = f
		if len(c.open) > c.limit {
			c.evict(c.recent.Back().Value.(segmentID)).close()
		}
	}
	c.recent.MoveToFront(f.element)
	f.holders++
	return f, nil
}

// letGo returns the file if nobody holds it any more. Closing an unlinked file is slow, so it is left to the caller.
func (f *openFile) letGo() *openFile {
	f.holders--
	if f.holders > 0 {
		return nil
	}
	return f
}

func (f *openFile) close() {
	if f != nil {
		_ = f.Close() // nothing that was changed through it needs to last
	}
}

func (c *fileCache) evict(id segmentID) *openFile {
	f := c.open[id]
	if f == nil {
		return nil
	}
	delete(c.open, id)
	c.recent.Remove(f.element)
	return f.letGo()
}

// remove unlinks a segment before it evicts it, so that no reader can put it back.
func (c *fileCache) remove(id segmentID) error {
	err := c.disk.Remove(id.fileName())
	c.mu.Lock()
	last := c.evict(id)
	c.mu.Unlock()
	last.close()
	return err
}

func (c *fileCache) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id := range c.open {
		c.evict(id).close()
	}
	c.open = nil
}
