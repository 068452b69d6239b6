package mirror

import (
	"errors"
	"fmt"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/record"
)

// This file decides what a run may change at the destination. It sends nothing.

var (
	errKept = errors.New("kept")

	errForeign = kept("the mirror has not written the destination's file, at least not with this --state: " +
		"to replace or delete it add --accept-loss")
	errDeletedThere = kept("the destination has deleted this file since an earlier run: " +
		"to bring it back add --accept-loss")
	errInDoubt = kept("an earlier run may have copied this file, and somebody may have deleted it since: " +
		"to copy it add --accept-loss")
	errOutOfBaton = kept("out of Baton the mirror replaces and deletes nothing, since the copy may be all that is " +
		"left of a lost file: back up with baton backup, or add --accept-loss if you are moving out")
	errUnfinished = kept("the source's bucket is being restored: finish that restore")
)

func kept(why string) error { return fmt.Errorf("%w: %s", errKept, why) }

// stamp tells one write of a file from every other. Only Baton gives a Version.
type stamp struct {
	remote.Look
	Version string `json:",omitempty"`
}

func stampOf(f remote.File) stamp {
	if !f.Exists() {
		return stamp{}
	}
	return stamp{f.Look, record.WithoutReign(f.Header.Get(extension.VersionHeader))}
}

// owns reports whether the mirror has written the destination's file.
func (e fileEntry) owns(present remote.File) bool {
	isMade := e.Made != "" && e.Made == stampOf(present).Version && e.Sending.isIn(present)
	return present.Exists() && (e.Own && e.Copy == stampOf(present) || isMade)
}

// rights are those of one run in one bucket.
type rights struct{ acceptLoss, fromBaton, toBaton bool }

// toWrite returns nil if a copy may take the place of the destination's file, or of its absence.
func (r rights) toWrite(known fileEntry, present remote.File) error {
	switch {
	case present.Exists():
		return r.toDestroy(known.owns(present))
	case known.Copy.Exists() && !known.Deleting && !r.acceptLoss:
		return errDeletedThere
	case known.isInDoubt() && r.toBaton && !r.acceptLoss:
		return errInDoubt
	}
	return nil
}

// toDestroy returns nil if a file or a bucket may be replaced or deleted.
func (r rights) toDestroy(own bool) error {
	switch {
	case r.acceptLoss:
		return nil
	case r.fromBaton:
		return errOutOfBaton
	case !own:
		return errForeign
	}
	return nil
}

// confine has the destination refuse a write or delete unless its file is still the one that was judged.
func (r rights) confine(w remote.Write, present remote.File) remote.Write {
	if !r.acceptLoss {
		w.IfAbsent, w.IfETag, w.IfVersion = !present.Exists(), present.ETag, stampOf(present).Version
	}
	return w
}
