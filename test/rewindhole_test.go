package test

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"baton.example/baton/internal/ops/backup"
	"baton.example/baton/internal/ops/local"
)

const mayBeGone = "may have been removed or replaced"

func TestARewindTakesNoOlderVersionForOneThatHasGone(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	r := &rewinding{cluster: c, u: c.user("s1"), bucket: "designs"}
	must(t, errors.Join(r.u.createBucket(r.bucket), r.u.enableVersioning(r.bucket), r.save("draft")))
	must(t, errors.Join(r.u.suspendVersions(r.bucket), r.save("final"), r.u.enableVersioning(r.bucket)))
	r.markTime()
	must(t, errors.Join(r.u.suspendVersions(r.bucket), r.save("damage"), r.u.enableVersioning(r.bucket)))
	r.run(mayBeGone, "", nil)
	must(t, r.u.expect(r.bucket, "k", []byte("damage"))) // nothing has "final", so the key is named and left
}

type rewindStory struct{ steps, result, file string }

// In a story, a letter saves that text, "-" before it removes its version, and "T" is the time to go back to.
// "!" deletes the key, "+" enables versioning, and "/" suspends it.
func rewindStories() map[string]rewindStory {
	const restored, deleted, unchanged = "{1 0 0 []}", "{0 1 0 []}", "{0 0 1 []}"
	return map[string]rewindStory{
		"pruned":                {"+abTcd-a", restored, "b"},
		"later-one-removed":     {"+aTbc-b", restored, "a"},
		"later-null-replaced":   {"+aT/bc+", restored, "a"},
		"removed-before":        {"+zab-bTc-z", restored, "a"},
		"back-again":            {"+aTb-b", unchanged, "a"},
		"back-and-replaced":     {"+aTb-bc", restored, "a"},
		"new-and-pruned":        {"+Tab-a", deleted, ""},
		"removed":               {"+abTc-b", mayBeGone, "c"},
		"removed-while-current": {"+abT-b", mayBeGone, "a"},
		"removed-and-replaced":  {"+abT-bc", mayBeGone, "c"},
		"marker-replaced":       {"+a/!Tb+", mayBeGone, "b"},
		"pruned-too-far":        {"+aTb-a", mayBeGone, "b"},
		"before-versioning":     {"aTb+c", mayBeGone, "c"},
	}
}

func TestARewindKnowsWhichVersionsItMayMiss(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	for bucket, story := range rewindStories() {
		t.Run(bucket, func(t *testing.T) {
			r := &rewinding{cluster: c.within(t), u: c.user("s1"), bucket: bucket}
			must(t, r.u.createBucket(bucket))
			r.tell(story.steps)
			r.conclude(story)
		})
	}
}

func (r *rewinding) conclude(story rewindStory) {
	r.run(story.result, "", nil)
	if story.file != "" {
		must(r.t, r.u.expect(r.bucket, "k", []byte(story.file)))
	}
}

// The standby copies each story at its end. In two of three buckets it has copied a beginning before.
func TestARewindAtAFormerStandbyKnowsWhatItsSourceKnew(t *testing.T) {
	share(t)
	east, west := startSites(t, smallSite(), smallSite())
	stories, rest := map[*rewinding]rewindStory{}, map[*rewinding]string{}
	for name, story := range rewindStories() {
		for kind, seen := range map[string]int{"-unseen": 0, "-begun": 2, "-seen": strings.IndexAny(story.steps+"-", "-/")} {
			r := &rewinding{cluster: east.cluster, u: east.user("s1"), bucket: name + kind}
			must(t, r.u.createBucket(r.bucket))
			r.tell(story.steps[:seen])
			stories[r], rest[r] = story, story.steps[seen:]
			if r.bucket == "removed-before-seen" { // the standby never has "a" as its current version again
				stories[r] = rewindStory{result: mayBeGone, file: "c"}
			}
		}
	}
	worker := west.startWorker(east)
	west.awaitCurrent()
	worker.signal(syscall.SIGTERM)
	worker.awaitEnd()
	for r, steps := range rest {
		r.tell(steps)
	}
	east.handOverTo(west, west.startWorker(east))
	for r, story := range stories {
		t.Run(r.bucket, func(t *testing.T) {
			r.cluster, r.u = west.within(t), west.user("s1")
			r.conclude(story)
		})
	}
}

func TestARewindDeletesNoFileThatWasRestoredFromBeforeItsTime(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	for bucket, since := range map[string]string{"no-version": "-a", "only-later-ones": "-ab!"} {
		r := &rewinding{cluster: c, u: c.user("s1"), bucket: bucket}
		must(t, r.u.createBucket(bucket))
		r.tell("+aT")
		snapshot := c.backUpTo(vault).Snapshot
		r.tell(since)
		ask[backup.Restored](c, "backup", "restore", snapshot, vault, "--only", tempFile(t, []byte(bucket+"/k")))
		r.conclude(rewindStory{result: mayBeGone, file: "a"})
	}
}

func (r *rewinding) tell(steps string) {
	if r.ids == nil {
		r.ids = map[byte]string{}
	}
	for i := 0; i < len(steps); i++ {
		var err error
		switch step := steps[i]; step {
		case '+':
			err = r.u.enableVersioning(r.bucket)
		case '/':
			err = r.u.suspendVersions(r.bucket)
		case '!':
			err = r.u.delete(r.bucket, "k")
		case 'T':
			r.markTime()
		case '-':
			i++
			err = r.u.removeVersion(r.bucket, "k", r.ids[steps[i]])
		default:
			r.ids[step], err = r.u.putVersion(r.bucket, "k", []byte{step})
		}
		must(r.t, err)
	}
}
