package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
)

var (
	errHiddenCopy     = errors.New("the destination has this file, and has left it out of its listing")
	errHiddenOriginal = errors.New("the source has this file, and has left it out of its listing, which may lack " +
		"others: to do without those add --accept-loss")
	errOvertaken = kept("somebody else has changed the destination's file during this run")
)

func (j *job) rights() rights { return rights{j.AcceptLoss, j.fromBaton, j.state.cluster != ""} }

// update makes the destination's file equal to the source's.
func (j *job) update(ctx context.Context, file api.File, p pair) (outcome, error) {
	known, err := j.entries().get(pathOf(file))
	if err != nil {
		return uncounted, err
	}
	isAsKnown := known.Original == p.From && known.Copy.Look == p.To
	mayBeRetagged := j.Delete && !j.fromBaton // only Baton lists tags
	if isAsKnown && known.WithTags && !mayBeRetagged {
		return unchanged, nil
	}
	if err := j.askForTags(ctx, file.Key); err != nil {
		return uncounted, err
	}
	mayLackTags := (!known.WithTags || mayBeRetagged) && j.tags.granted.Load()
	if isAsKnown && known.WithTags && mayLackTags && j.state.cluster != "" {
		original, err := headWithTags(ctx, j.From, file.Bucket, file.Key)
		if err != nil {
			return uncounted, fmt.Errorf("reading: %w", err)
		}
		mayLackTags = original.Look != known.Original || storedHeaders(original).Get("X-Amz-Tagging") != p.To.Tags
	}
	switch {
	case isAsKnown && !mayLackTags:
		return unchanged, nil
	case !p.To.Exists() && !known.Copy.Exists():
		return j.write(ctx, file, p.From, known, remote.File{})
	}
	original, present, err := j.headBoth(ctx, file)
	switch {
	case err != nil:
		return uncounted, err
	case !original.Exists():
		return uncounted, errVanished
	case present.Exists() && !p.To.Exists() && known.Copy == stampOf(present):
		return uncounted, errHiddenCopy
	case known.Original == original.Look && known.Copy == stampOf(present) && !mayLackTags:
		return unchanged, nil // a listing spells the look otherwise
	}
	switch equal, err := j.areEqual(ctx, file, original, present); {
	case err != nil:
		return uncounted, err
	case equal:
		return unchanged, j.entries().set(pathOf(file), j.entryOf(original, present, known.owns(present)))
	}
	return j.write(ctx, file, original.Look, known, present)
}

func (j *job) entryOf(original, present remote.File, own bool) fileEntry {
	entry := fileEntry{Copy: stampOf(present), Own: own, WithTags: j.tags.granted.Load()}
	if original.Ripe() {
		entry.Original = original.Look
	}
	return entry
}

// write copies the source's file, which was last seen as expected, in place of present.
func (j *job) write(
	ctx context.Context, file api.File, expected remote.Look, known fileEntry, present remote.File,
) (outcome, error) {
	entries, path := j.entries(), pathOf(file)
	before := fileEntry{Copy: stampOf(present), Own: known.owns(present)}
	if err := j.rights().toWrite(known, present); err != nil && (known.Copy.Exists() || !present.Exists()) {
		return uncounted, err
	} else if err != nil { // so that its owner's delete is known later
		return uncounted, cmp.Or(entries.set(path, before), err)
	}
	if j.mayRevive && !present.Exists() {
		return uncounted, errMayRevive
	}
	t := transfer{
		Mirror: j.Mirror, expected: expected, replaces: before.Copy, write: j.rights().confine(writeOf(file), present),
		beforeCommit: func(sending content, by commit) error {
			if err := j.checkHeeded(ctx, condition{by, present.Exists()}); err != nil {
				return err
			}
			intent := fileEntry{Copy: before.Copy, Own: before.Own, Sending: sending}
			if intent.isInDoubt() {
				if err := j.noteDoubt(ctx, file.Key); err != nil {
					return err
				}
			}
			return entries.set(path, intent)
		},
	}
	after, err := t.run(ctx)
	if err := j.noteLock(t.original); err != nil {
		return uncounted, err
	}
	switch {
	case err == nil:
		if err := entries.set(path, j.entryOf(t.original, after, t.hasMade(after))); err != nil {
			return uncounted, err
		}
		return copied, j.state.doubts(j.bucket).delete(file.Key)
	case errors.Is(err, errUnread) && t.taken:
		taken := fileEntry{Copy: stamp{Look: t.sent.Look}, Sending: t.sent, Made: t.made}
		return uncounted, cmp.Or(entries.set(path, taken), err)
	case errors.Is(err, errUnread): // the next run finds out
	case errors.Is(err, errNotShown): // the file has been there, so its absence would be by a delete
		return uncounted, cmp.Or(entries.set(path, fileEntry{Copy: stamp{Look: t.sent.Look}}), err)
	case isOvertaken(err):
		return uncounted, cmp.Or(entries.set(path, fileEntry{Copy: cmp.Or(stampOf(after), before.Copy)}), errOvertaken)
	case remote.StatusOf(err)/100 == 4: // nothing was stored
		return uncounted, cmp.Or(entries.set(path, before), err)
	}
	return uncounted, err
}

// remove deletes a file that the source has not listed, once the source has also said that it has none.
// Without Delete it only asks, since the answer may show that the listing was not whole.
func (j *job) remove(ctx context.Context, file api.File) (outcome, error) {
	entries, path := j.entries(), pathOf(file)
	known, err := entries.get(path)
	if err != nil || !j.Delete && !known.Original.Exists() {
		return uncounted, err
	}
	original, present, err := j.headBoth(ctx, file)
	switch {
	case err != nil || !present.Exists():
		return uncounted, err
	case original.Exists() && original.Look == known.Original && !j.AcceptLoss:
		return uncounted, errHiddenOriginal
	case original.Exists():
		return j.update(ctx, file, pair{From: original.Look, To: present.Look})
	case !j.Delete:
		known.Original = remote.Look{} // so that later runs need not ask
		return uncounted, entries.set(path, known)
	}
	before := fileEntry{Copy: stampOf(present), Own: known.owns(present)}
	if err := j.rights().toDestroy(before.Own); err != nil {
		return uncounted, err
	}
	if j.inUse {
		return uncounted, errInUse
	}
	if err := j.checkHeeded(ctx, condition{byDelete, true}); err != nil {
		return uncounted, err
	}
	if err := entries.set(path, fileEntry{Copy: before.Copy, Own: before.Own, Deleting: true}); err != nil {
		return uncounted, err
	}
	switch err := j.To.DeleteIf(ctx, j.rights().confine(writeOf(file), present)); {
	case isOvertaken(err):
		return uncounted, cmp.Or(entries.set(path, before), errOvertaken)
	case err != nil:
		return uncounted, fmt.Errorf("deleting: %w", err)
	}
	return deleted, entries.delete(path)
}

func writeOf(file api.File) remote.Write { return remote.Write{Bucket: file.Bucket, Key: file.Key} }

// isOvertaken reports whether the destination has refused a write for its condition.
func isOvertaken(err error) bool {
	return remote.StatusOf(err) == http.StatusPreconditionFailed || remote.HasCode(err, "NoSuchKey")
}
