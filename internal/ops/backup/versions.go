package backup

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/record"
)

// versions returns those of a current entry, oldest first.
func (e *entry) versions() []entry {
	all := append(slices.Clip(e.Older), *e)
	all[len(e.Older)].Older = nil
	return all
}

// entryOf undoes versions, or returns nil if none is a file. It leaves out each delete marker that hides no file.
func entryOf(versions []entry) *entry {
	var kept []entry
	for i, v := range versions {
		if !v.Marker || i > 0 && !versions[i-1].Marker {
			kept = append(kept, v)
		}
	}
	if len(kept) == 0 {
		return nil
	}
	current := kept[len(kept)-1]
	current.Older = kept[:len(kept)-1]
	return &current
}

func (e *entry) allChunks() iter.Seq[chunk] {
	chunks := slices.Clip(e.Chunks)
	for i := range e.Older {
		chunks = append(chunks, e.Older[i].Chunks...)
	}
	return slices.Values(chunks)
}

func (e *entry) count() (all Count) {
	for _, v := range e.versions() {
		if !v.Marker {
			all = all.plus(Count{1, v.Size})
		}
	}
	return all
}

// countKept counts versions that needed no copying.
func (j *job) countKept(versions ...entry) {
	for i := range versions {
		if !versions[i].Marker {
			j.count(versions[i].Size, false)
		}
	}
}

// historyCopy makes the entry of one key.
type historyCopy struct {
	*walk
	key               string
	earlier, reusable []*entry
	known             map[string][]*entry // the versions of those that are reusable
	wanted            []wantedVersion     // oldest first
	failed            bool
	// outdated says that the key's history has changed in more than losing old versions, since it was listed.
	outdated bool
	// copied has the ids of the versions of which the vault has been given anything.
	copied map[string]bool
}

// wantedVersion is a version that the cluster has listed.
type wantedVersion struct {
	id      string
	look    remote.Look
	changed int64
	lock    record.Lock
	// found is its entry, if the vault has that.
	found *entry
}

func (w *wantedVersion) lastingID() string {
	if w.id == remote.NullVersion {
		return ""
	}
	return w.id
}

func byVersion(entries []*entry) map[string][]*entry {
	all := map[string][]*entry{}
	for _, e := range entries {
		for _, v := range e.versions() {
			all[v.Version] = append(all[v.Version], &v)
		}
	}
	return all
}

// match finds the listed versions among the reusable ones, and returns what is left to copy.
func (h *historyCopy) match(file listed) (missing Count) {
	h.wanted, h.outdated = nil, false
	if file.versions == nil {
		h.wanted = []wantedVersion{{look: file.Look, changed: file.Changed}}
	}
	for _, v := range slices.Backward(file.versions) {
		h.wanted = append(h.wanted, wantedVersion{id: v.ID, look: v.Look(), changed: v.BatonChanged, lock: v.BatonLock})
	}
	h.known = byVersion(h.reusable)
	for i := range h.wanted {
		w := &h.wanted[i]
		same := h.known[w.lastingID()]
		at := slices.IndexFunc(same, func(e *entry) bool { return e.isListedAs(w.look) })
		switch {
		case !w.look.Exists():
			w.found = &entry{Key: h.key, Version: w.lastingID(), Marker: true, Changed: w.changed}
		case at >= 0:
			w.found = same[at]
			if w.found.Lock != w.lock {
				w.found = new(*w.found)
				w.found.Lock, w.found.Changed = w.lock, w.changed
			}
		default:
			missing = missing.plus(Count{1, w.look.Size})
		}
	}
	return missing
}

// run copies what match has not found. It returns nil if the key has no file left.
func (h *historyCopy) run(ctx context.Context, buffer *bytes.Buffer) *entry {
	h.copied = map[string]bool{}
	e := h.copyWanted(ctx, buffer)
	for try := 1; h.outdated && !h.failed; try++ {
		file, err := listKey(ctx, h.Cluster, h.bucket, h.key)
		if try == copyTries {
			err = errors.New("its versions have been removed or replaced each time that they were listed")
		}
		if err != nil && !remote.HasCode(err, "NoSuchBucket") {
			h.noteFailure(ctx, err)
			break
		}
		if e != nil {
			h.reusable = append(slices.Clip(h.reusable), e)
		}
		h.match(file)
		e = h.copyWanted(ctx, buffer)
	}
	if h.outdated { // an older version must not pass for the current one
		e = nil
	}
	if e == nil && h.failed && len(h.earlier) > 0 {
		e = h.earlier[0]
	}
	if e != nil {
		for _, v := range e.versions() {
			if !v.Marker {
				h.count(v.Size, h.copied[v.Version])
			}
		}
	}
	return e
}

func (h *historyCopy) noteFailure(ctx context.Context, err error) {
	h.failed = true
	h.fail(ctx, h.bucket, h.key, err)
}

func (h *historyCopy) copyWanted(ctx context.Context, buffer *bytes.Buffer) *entry {
	var versions []entry
	for i := range h.wanted {
		if e := h.copyVersion(ctx, &h.wanted[i], i == len(h.wanted)-1, buffer); e != nil {
			versions = append(versions, *e)
		}
	}
	return entryOf(versions)
}

// copyVersion returns nil for a version that has been removed, or that cannot be read and is new to the vault.
func (h *historyCopy) copyVersion(ctx context.Context, w *wantedVersion, current bool, buffer *bytes.Buffer) *entry {
	if w.found != nil {
		return w.found
	}
	alike := slices.Concat(h.known[w.lastingID()], h.reusable)
	f := &fileCopy{walk: h.walk, key: h.key, version: w.id, reusable: alike, buffer: buffer}
	e, copied, err := f.run(ctx)
	switch {
	case err != nil:
		h.noteFailure(ctx, err)
		if same := byVersion(h.earlier)[w.lastingID()]; same != nil {
			e = same[0]
		}
	case e == nil: // a newer version may have taken its place
		h.outdated = h.outdated || current && w.id != "" || w.id == remote.NullVersion
	default:
		e.Version, e.Changed, e.Lock = w.lastingID(), w.changed, w.lock
		e.Unripe = e.Unripe && e.Version == "" // no later file gets the same id
		h.copied[e.Version] = h.copied[e.Version] || copied
		// Another null version is a newer one, and belongs above the rest.
		isOther := !w.look.HasBytesOf(e.look()) || w.look.Modified != e.Modified
		h.outdated = h.outdated || w.id == remote.NullVersion && !current && isOther
	}
	return e
}
