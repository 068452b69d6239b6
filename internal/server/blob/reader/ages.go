package reader

import (
	"sync"
	"time"

	"baton.example/baton/internal/proto/record"
)

// codingAges guesses whether a blob is coded, which no record says. A wrong guess costs a round trip, and nothing else.
//
// A group's blobs are coded oldest first, so one age divides them. That is code-after unless reads have shown otherwise:
// coding may have a backlog, or be held up, or have run under another setting. Blobs that are never due have an age of their own.
type codingAges struct {
	mu      sync.Mutex
	learned map[cohort]time.Duration
}

// cohort is the blobs of a group that are due at the same age.
type cohort struct {
	group record.GroupID
	due   time.Duration
}

func (a *codingAges) likelyCoded(r Read) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if from, known := a.learned[cohort{r.Group.ID, r.CodingAge}]; known {
		return r.Age >= from
	}
	return r.Age >= r.CodingAge
}

// learn follows a wrong guess. A copy's age is given a margin, or the next read of the same blob would guess wrong again.
func (a *codingAges) learn(r Read, coded bool) {
	age := r.Age
	a.mu.Lock()
	defer a.mu.Unlock()
	if !coded {
		age += age / 4
	}
	if a.learned == nil {
		a.learned = map[cohort]time.Duration{}
	}
	a.learned[cohort{r.Group.ID, r.CodingAge}] = age
}
