// cutfs is a FUSE file system in memory that can lose power. It keeps every synced byte and name. Each top folder is a machine.
// Commands come on standard input, and each gets a line of JSON:
//
//	hold N REGEXP    on each machine, the Nth sync of a matching path waits, as on a slow disk. Folders end in a slash.
//	held             the paths whose syncs wait
//	off              the power is off: every change waits
//	fail             what waits fails, with no effect. Kill the processes first.
//	on               go on as if only the processes had died
//	cut SEED DATA NAMES SPARE   undo some of what was not synced, and mount again. Files that match SPARE lose all that was unsynced.
//	   DATA: drop | keep | zeros (the length survives) | pages | sectors | stale (new blocks show old bytes)
//	   NAMES: journal (in order, and any sync commits them) | folder (in order within a folder) | any | keep | removals (only those survive)
//	seen             the kinds of path that were synced since the last call
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"math/rand"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

type page = [4096]byte
type change struct {
	seq int
	set map[string]*item
}
type item struct {
	ino              uint64
	mode             uint32
	name             string
	parent           *item
	pages, old       map[int64]*page
	size, syncedSize int64
	sizes            []int64
	kids, syncedKids map[string]*item
	changes          []change
}

var (
	mu           sync.Mutex
	wake         = sync.NewCond(&mu)
	inodes       uint64
	seq          int
	off, failing bool
	hold         *regexp.Regexp
	nth          int
	counts       = map[string]int{}
	committed    = map[string]int{}
	seen         = map[string]int{}
	held         = []string{}
	digits       = regexp.MustCompile(`[0-9]+`)
)

func newItem(mode uint32) *item {
	inodes++
	return &item{ino: inodes, mode: mode, pages: map[int64]*page{}, old: map[int64]*page{}, kids: map[string]*item{}, syncedKids: map[string]*item{}}
}
func (i *item) isDir() bool { return i.mode&syscall.S_IFDIR != 0 }
func (i *item) path() string {
	if i.parent == nil {
		return ""
	} else if i.isDir() {
		return i.parent.path() + i.name + "/"
	}
	return i.parent.path() + i.name
}
func machine(path string) string { m, _, _ := strings.Cut(path, "/"); return m }
func (i *item) setPage(n int64, p *page) {
	if _, ok := i.old[n]; !ok {
		i.old[n] = i.pages[n]
	}
	i.pages[n] = p
	if p == nil {
		delete(i.pages, n)
	}
}
func (i *item) write(b []byte, at int64) {
	for len(b) > 0 {
		p := new(page)
		if was := i.pages[at/4096]; was != nil {
			*p = *was
		}
		n := copy(p[at%4096:], b)
		i.setPage(at/4096, p)
		b, at = b[n:], at+int64(n)
	}
}
func (i *item) zero(from, to int64) {
	one := func(n int64) {
		if a, b := max(from, n*4096), min(to, n*4096+4096); b-a == 4096 {
			i.setPage(n, nil)
		} else if a < b {
			i.write(make([]byte, b-a), a)
		}
	}
	if (to-from)/4096 < int64(len(i.pages)) {
		for n := from / 4096; n <= to/4096; n++ {
			if i.pages[n] != nil {
				one(n)
			}
		}
		return
	}
	for n := range i.pages {
		one(n)
	}
}
func (i *item) resize(size int64) {
	if size < i.size {
		i.zero(size, i.size+4096)
	}
	i.size, i.sizes = size, append(i.sizes, size)
}
func (c change) removes() bool {
	for _, kid := range c.set {
		if kid != nil {
			return false
		}
	}
	return true
}
func apply(kids, set map[string]*item) {
	for name, kid := range set {
		kids[name] = kid
		if kid == nil {
			delete(kids, name)
		}
	}
}
func (i *item) link(set map[string]*item) {
	for name, kid := range set {
		if kid != nil {
			kid.name, kid.parent = name, i
		}
	}
	seq++
	apply(i.kids, set)
	i.changes = append(i.changes, change{seq, set})
}
func (i *item) attr(a *fuse.Attr) {
	a.Ino, a.Mode, a.Size, a.Blocks, a.Nlink, a.Blksize = i.ino, i.mode, uint64(i.size), uint64(len(i.pages))*8, 1, 4096
}

// powered locks mu.
func powered() bool {
	mu.Lock()
	for off && !failing {
		wake.Wait()
	}
	return !off
}

type node struct {
	fs.Inode
	i *item
}

func (n *node) inode(ctx context.Context, i *item, out *fuse.EntryOut) *fs.Inode {
	i.attr(&out.Attr)
	return n.NewInode(ctx, &node{i: i}, fs.StableAttr{Mode: i.mode & syscall.S_IFMT, Ino: i.ino})
}
func (n *node) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	mu.Lock()
	defer mu.Unlock()
	if kid := n.i.kids[name]; kid != nil {
		return n.inode(ctx, kid, out), 0
	}
	return nil, syscall.ENOENT
}
func (n *node) Readdir(context.Context) (fs.DirStream, syscall.Errno) {
	mu.Lock()
	defer mu.Unlock()
	var all []fuse.DirEntry
	for name, kid := range n.i.kids {
		all = append(all, fuse.DirEntry{Name: name, Mode: kid.mode, Ino: kid.ino})
	}
	return fs.NewListDirStream(all), 0
}
func (n *node) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	mu.Lock()
	defer mu.Unlock()
	n.i.attr(&out.Attr)
	return 0
}
func (n *node) Setattr(_ context.Context, _ fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	defer mu.Unlock()
	if !powered() {
		return syscall.EIO
	}
	if size, ok := in.GetSize(); ok {
		n.i.resize(int64(size))
	}
	n.i.attr(&out.Attr)
	return 0
}
func (n *node) add(ctx context.Context, name string, mode uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	defer mu.Unlock()
	if !powered() {
		return nil, syscall.EIO
	} else if n.i.kids[name] != nil {
		return nil, syscall.EEXIST
	}
	kid := newItem(mode)
	n.i.link(map[string]*item{name: kid})
	return n.inode(ctx, kid, out), 0
}
func (n *node) Mkdir(ctx context.Context, name string, mode uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return n.add(ctx, name, mode|syscall.S_IFDIR, out)
}
func (n *node) Create(ctx context.Context, name string, _, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	in, errno := n.add(ctx, name, mode|syscall.S_IFREG, out)
	return in, nil, fuse.FOPEN_KEEP_CACHE, errno
}
func (n *node) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_KEEP_CACHE, 0
}
func (n *node) Unlink(_ context.Context, name string) syscall.Errno {
	defer mu.Unlock()
	if !powered() {
		return syscall.EIO
	} else if n.i.kids[name] == nil {
		return syscall.ENOENT
	} else if len(n.i.kids[name].kids) > 0 {
		return syscall.ENOTEMPTY
	}
	n.i.link(map[string]*item{name: nil})
	return 0
}
func (n *node) Rmdir(ctx context.Context, name string) syscall.Errno { return n.Unlink(ctx, name) }
func (n *node) Rename(_ context.Context, name string, parent fs.InodeEmbedder, to string, _ uint32) syscall.Errno {
	defer mu.Unlock()
	if !powered() {
		return syscall.EIO
	}
	kid, dir := n.i.kids[name], parent.(*node).i
	if was := dir.kids[to]; was != nil && len(was.kids) > 0 {
		return syscall.ENOTEMPTY
	} else if dir == n.i {
		dir.link(map[string]*item{name: nil, to: kid})
	} else {
		n.i.link(map[string]*item{name: nil})
		dir.link(map[string]*item{to: kid})
	}
	return 0
}
func (n *node) Read(_ context.Context, _ fs.FileHandle, b []byte, at int64) (fuse.ReadResult, syscall.Errno) {
	mu.Lock()
	defer mu.Unlock()
	b = b[:max(0, min(int64(len(b)), n.i.size-at))]
	clear(b)
	for done := int64(0); done < int64(len(b)); done += 4096 - (at+done)%4096 {
		if p := n.i.pages[(at+done)/4096]; p != nil {
			copy(b[done:], p[(at+done)%4096:])
		}
	}
	return fuse.ReadResultData(b), 0
}
func (n *node) Write(_ context.Context, _ fs.FileHandle, b []byte, at int64) (uint32, syscall.Errno) {
	defer mu.Unlock()
	if !powered() {
		return 0, syscall.EIO
	}
	n.i.write(b, at)
	if end := at + int64(len(b)); end > n.i.size {
		n.i.resize(end)
	}
	return uint32(len(b)), 0
}
func (n *node) Allocate(_ context.Context, _ fs.FileHandle, at, size uint64, mode uint32) syscall.Errno {
	defer mu.Unlock()
	if !powered() {
		return syscall.EIO
	}
	end := int64(at + size)
	if mode&2 != 0 {
		n.i.zero(int64(at), end)
	} else if mode&1 == 0 && end > n.i.size {
		n.i.resize(end)
	}
	return 0
}
func (n *node) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	*out = fuse.StatfsOut{Blocks: 1 << 17, Bfree: 1 << 16, Bavail: 1 << 16, Files: 1 << 20, Ffree: 1 << 19, Bsize: 4096, Frsize: 4096, NameLen: 255}
	return 0
}
func (n *node) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	time.Sleep(time.Millisecond)
	defer mu.Unlock()
	if !powered() {
		return syscall.EIO
	}
	i, path := n.i, n.i.path()
	seen[digits.ReplaceAllString(path, "#")]++
	if hold != nil && hold.MatchString(path) {
		counts[machine(path)]++
		if counts[machine(path)] == nth {
			held = append(held, path)
			for !failing {
				wake.Wait()
			}
			return syscall.EIO
		}
	}
	i.settle()
	committed[machine(path)] = seq
	return 0
}
func (i *item) settle() {
	i.old, i.syncedSize, i.sizes, i.syncedKids, i.changes = map[int64]*page{}, i.size, nil, maps.Clone(i.kids), nil
}

func (i *item) cut(r *rand.Rand, data, names string, spare *regexp.Regexp, report *[]string) {
	path := i.path()
	if i.isDir() {
		if i.parent != nil {
			if i.parent.parent == nil {
				committed[i.name] = min(seq, committed[i.name]+r.Intn(2*(seq-committed[i.name])+1))
			}
			i.kids = i.syncedKids
			keep := r.Intn(len(i.changes) + 1)
			for k, c := range i.changes {
				if names == "keep" || names == "journal" && c.seq <= committed[machine(path)] || names == "folder" && k < keep || names == "any" && r.Intn(2) == 0 || names == "removals" && c.removes() {
					apply(i.kids, c.set)
					continue
				}
				for name, kid := range c.set {
					*report = append(*report, fmt.Sprint(path, name, map[bool]string{true: " unremoved", false: " unmade"}[kid == nil]))
				}
			}
		}
		for name, kid := range i.kids {
			kid.name, kid.parent = name, i
			kid.cut(r, data, names, spare, report)
		}
	} else if len(i.old)+len(i.sizes) > 0 {
		if spare.MatchString(path) {
			data = "drop"
		}
		size, lost := i.size, 0
		if data == "drop" {
			size = i.syncedSize
		} else if data != "keep" && data != "zeros" && r.Intn(3) == 0 {
			size = append(i.sizes, i.syncedSize)[r.Intn(len(i.sizes)+1)]
		}
		for n, was := range i.old {
			if data == "keep" || data != "drop" && data != "zeros" && r.Intn(3) == 0 {
				continue
			}
			lost++
			p := new(page)
			if was != nil {
				*p = *was
			} else if data == "stale" && n*4096 >= i.syncedSize {
				r.Read(p[:])
			}
			for s := 0; data == "sectors" && i.pages[n] != nil && s < 4096; s += 512 {
				if r.Intn(2) == 0 {
					copy(p[s:s+512], i.pages[n][s:])
				}
			}
			i.pages[n] = p
			if *p == (page{}) {
				delete(i.pages, n)
			}
		}
		*report = append(*report, fmt.Sprintf("%s size %d (synced %d, written %d), %d of %d pages lost", path, size, i.syncedSize, i.size, lost, len(i.old)))
		i.zero(size, 1<<60)
		i.size = size
	}
	i.settle()
}

func main() {
	root := newItem(syscall.S_IFDIR | 0o755)
	mount := func() *fuse.Server {
		second := time.Second
		s, err := fs.Mount(os.Args[1], &node{i: root}, &fs.Options{EntryTimeout: &second, MountOptions: fuse.MountOptions{DirectMountStrict: true, DisableXAttrs: true, MaxWrite: 1 << 20}})
		if err != nil {
			log.Fatal(err)
		}
		return s
	}
	server := mount()
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		w := strings.Fields(in.Text())
		if w[0] == "cut" {
			if err := server.Unmount(); err != nil {
				log.Fatal(err)
			}
		}
		var answer any
		mu.Lock()
		switch w[0] {
		case "hold":
			nth, _ = strconv.Atoi(w[1])
			hold, counts = regexp.MustCompile(w[2]), map[string]int{}
		case "held":
			answer = held
		case "seen":
			answer, seen = seen, map[string]int{}
		case "off":
			off = true
		case "fail":
			failing = true
			wake.Broadcast()
		case "cut":
			seed, _ := strconv.Atoi(w[1])
			report := []string{}
			root.cut(rand.New(rand.NewSource(int64(seed))), w[2], w[3], regexp.MustCompile(w[4]), &report)
			answer = report
			fallthrough
		case "on":
			off, failing, hold, held = false, false, nil, []string{}
		}
		line, _ := json.Marshal(answer)
		mu.Unlock()
		if w[0] == "cut" {
			server = mount()
		}
		fmt.Printf("%s\n", line)
	}
}
