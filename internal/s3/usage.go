package s3

import "baton.example/baton/internal/proto/api"

func (q *request) getUsage() error {
	usage, err := q.Backend.Usage(q.caller, q.bucket)
	if err != nil {
		return err
	}
	return q.respondJSON(api.UsageOf(usage))
}
