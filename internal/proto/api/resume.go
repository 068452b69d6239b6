package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// CommandResume takes a Resume, and answers with a Resumed.
const CommandResume = "resume"

// Resume is an operator's word that no rebooted server's disk was put back to a snapshot.
type Resume struct {
	DryRun bool `json:"dry_run"`
}

// Resumed has the routes that a Resume frees.
type Resumed struct {
	Waiting
	Buckets []string `json:"buckets"`
	DryRun  bool     `json:"dry_run"`
}

// Waiting counts routes that refuse requests until somebody acts, and names the owners that they wait on.
type Waiting struct {
	Routes   int      `json:"routes"`
	Down     []string `json:"down,omitempty"`
	Rebooted []string `json:"rebooted,omitempty"` // they are up, and cannot prove that their disks are whole
}

// Add counts one more route.
func (w *Waiting) Add(down, rebooted []string) {
	w.Routes++
	w.Down, w.Rebooted = withNames(w.Down, down), withNames(w.Rebooted, rebooted)
}

func withNames(sorted, more []string) []string {
	for _, name := range more {
		if i, found := slices.BinarySearchFunc(sorted, name, CompareNames); !found {
			sorted = slices.Insert(sorted, i, name)
		}
	}
	return sorted
}

// CompareNames orders servers' names with the shorter first, which puts s2 before s10.
func CompareNames(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

// Stopped sorts the routes that the servers which are up cannot serve, by the command that would free them.
type Stopped struct {
	ForResume  Waiting `json:"for_resume"`
	ForSalvage Waiting `json:"for_salvage"`
}

// Advice has a sentence for each cause, with its remedy.
func (s Stopped) Advice() (sentences []string) {
	if w := s.ForResume; w.Routes > 0 {
		sentences = append(sentences, fmt.Sprintf(
			"%s for %s (down), since the other owners have rebooted and cannot prove their disks whole: "+
				"start what is down, or run `baton resume`", routesWait(w.Routes), strings.Join(w.Down, " ")))
	}
	switch w := s.ForSalvage; {
	case len(w.Down) > 0:
		sentences = append(sentences, fmt.Sprintf(
			"%s for %s (down), with too few other owners: start what is down, or name what is gone for good to `baton salvage`",
			routesWait(w.Routes), strings.Join(w.Down, " ")))
	case w.Routes > 0:
		sentences = append(sentences, routesWait(w.Routes)+" for `baton salvage`, since too many owners have lost their disks")
	}
	return sentences
}

func routesWait(n int) string {
	if n == 1 {
		return "1 route waits"
	}
	return fmt.Sprintf("%d routes wait", n)
}
