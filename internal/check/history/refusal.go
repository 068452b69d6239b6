package history

import (
	"slices"
	"time"
)

// retryGap is the longest pause after a failure that still counts as "kept trying".
const retryGap = time.Second

// longestRefusal judges reads and writes apart, so that answered reads do not hide refused writes.
func (t *timeline) longestRefusal(byStart []*event) Refusal {
	var longest Refusal
	for _, writes := range []bool{false, true} {
		var asked []*event
		var answers []time.Duration
		for _, e := range byStart {
			if e.writes() != writes || e.trickled || e.kind == listed {
				continue
			}
			asked = append(asked, e)
			if e.answered() {
				answers = append(answers, e.end)
			}
		}
		slices.Sort(answers)
		for len(asked) > 0 {
			from := asked[0].start
			var until time.Duration
			until, asked = busyUntil(asked)
			for from < until {
				to := until
				if len(answers) > 0 && answers[0] <= until {
					to, answers = max(from, answers[0]), answers[1:]
				}
				if to-from > longest.Length {
					longest = Refusal{From: from, Length: to - from}
				}
				from = to
			}
		}
	}
	longest.Key = t.key.String()
	return longest
}

func (e *event) answered() bool { return e.outcome == OK || e.outcome == ConditionFailed }

// busyUntil returns the end of the first unbroken run of requests, and the requests after it.
func busyUntil(asked []*event) (until time.Duration, rest []*event) {
	reach, lastAnswer := asked[0].start, -never
	for ; len(asked) > 0 && asked[0].start <= reach; asked = asked[1:] {
		e := asked[0]
		until = max(until, e.end)
		if e.answered() {
			lastAnswer = max(lastAnswer, e.end)
		}
		reach = until
		if lastAnswer < until {
			reach += retryGap
		}
	}
	return until, asked
}
