package owner

import (
	"errors"

	"baton.example/baton/internal/proto/wire"
)

// mostAnswerBytes bounds the answers to a Many, whose records may have long manifests.
const mostAnswerBytes = 1 << 20

// Many answers several requests in one task. It queues all the commits before it waits for any, so they share a sync.
func (o *Owner) Many(req *wire.Request) *wire.Reply {
	m := req.Many
	if n := len(m.Queries) + len(m.Commits); n == 0 || n > wire.MostKeys {
		return wire.Fail(errors.New("a request for many keys has none, or too many"))
	}
	answers, size := make([]*wire.Reply, 0, len(m.Queries)+len(m.Commits)), 0
	for _, q := range m.Queries {
		answer := o.queryInTurn(q, turnFor(&wire.Request{Query: q, Left: req.Left}))
		if answer.Status != wire.OK {
			return answer
		}
		size += answer.Msgsize()
		if size > mostAnswerBytes {
			return &wire.Reply{Since: answer.Since}
		}
		answers = append(answers, answer)
	}
	var queued []func() *wire.Reply
	for _, c := range m.Commits {
		queued = append(queued, o.queueCommit(c))
	}
	for _, await := range queued {
		answers = append(answers, await())
	}
	reply := &wire.Reply{Many: answers}
	for _, answer := range answers {
		if answer.Status != wire.OK && answer.Status != wire.BelowPromise {
			return answer
		}
		reply.Since = max(reply.Since, answer.Since) // it counts only if it did for all
	}
	return reply
}
