package s3

import "baton.example/baton/internal/proto/api"

// getExport lets a backup run with a key that can only read. The call names no bucket, so only a key that may read
// every bucket passes access.Read. The export has the keys of secrets that this server lacks too, which may be newer.
func (q *request) getExport() error {
	cfg, err := q.Backend.Latest()
	if err != nil {
		return err
	}
	return q.respondJSON(api.ExportOf(cfg, q.OldestSecret))
}
