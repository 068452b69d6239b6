package s3

import "baton.example/baton/internal/ops/admin"

func (q *request) getUsage() error {
	usage, err := q.Backend.Usage(q.bucket)
	if err != nil {
		return err
	}
	return q.respondJSON(admin.UsageOf(usage))
}
