package s3

import (
	"strconv"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/ext"
	"baton.example/baton/internal/server/access"
)

// route returns the route of the request's key. Its bucket must have been found.
func (q *request) route() *config.Route {
	return q.config.RouteOf(record.Key{Bucket: q.found.ID, Name: q.Key})
}

// setStamp lets a routing client see, at no cost in requests, that its copy of the key's route is out of date.
func (q *request) setStamp() {
	if q.found != nil {
		q.Set(extension.StampHeader, strconv.FormatUint(uint64(q.route().Last().FixedAt), 10))
	}
}

func (q *request) getRoutes() error {
	if q.found == nil {
		// This server's config may be behind. Asking for the bucket brings it up to date.
		caller := q.caller
		if q.access.ReadsRoutes {
			caller.Key = nil // it may know of every bucket
		}
		if err := q.Backend.HeadBucket(caller, q.Bucket); err != nil {
			return err
		}
	}
	cfg := q.Backend.Config()
	b, err := q.bucketIn(cfg, access.Route)
	if err != nil {
		return err
	}
	return q.respondJSON(ext.RoutesOf(cfg, b))
}

func (q *request) getUsage() error {
	usage, err := q.Backend.Usage(q.caller, q.Bucket)
	if err != nil {
		return err
	}
	return q.respondJSON(api.UsageOf(usage))
}

// getExport lets a backup run with a key that can only read. The call names no bucket, so only a key that may read
// every bucket passes access.Read. The export has the keys of secrets that this server lacks too, which may be newer.
func (q *request) getExport() error {
	cfg, err := q.Backend.Latest()
	if err != nil {
		return err
	}
	return q.respondJSON(api.ExportOf(cfg, q.OldestSecret))
}
