package test

import (
	"errors"
	"testing"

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

// In a story, a letter saves that text, "-" before it removes its version, and "T" is the time to go back to.
// "!" deletes the key, "+" enables versioning, and "/" suspends it.
func TestARewindKnowsWhichVersionsItMayMiss(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	const restored, deleted, unchanged = "{1 0 0 []}", "{0 1 0 []}", "{0 0 1 []}"
	for bucket, story := range map[string]struct{ steps, result, file string }{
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
	} {
		t.Run(bucket, func(t *testing.T) {
			r := &rewinding{cluster: c.within(t), u: c.user("s1"), bucket: bucket}
			must(t, r.u.createBucket(bucket))
			r.tell(story.steps)
			r.run(story.result, "", nil)
			if story.file != "" {
				must(t, r.u.expect(bucket, "k", []byte(story.file)))
			}
		})
	}
}

func (r *rewinding) tell(steps string) {
	ids := map[byte]string{}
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
			err = r.u.removeVersion(r.bucket, "k", ids[steps[i]])
		default:
			ids[step], err = r.u.putVersion(r.bucket, "k", []byte{step})
		}
		must(r.t, err)
	}
}
