package s3

import (
	"fmt"
	"strconv"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
)

// tellSalvages must follow the read that it speaks for, so that it knows of every salvage which that has met.
func (q *request) tellSalvages() {
	if mark := q.handler.Backend.Config().SalvageMark(); mark != 0 {
		q.set(extension.SalvagedHeader, strconv.FormatUint(mark, 10))
	}
}

// tellHistory lets a backup find out that every disk has gone back, of which the cluster itself knows nothing.
// latest must be no older than the request.
func (q *request) tellHistory(latest *config.Config) {
	const point = "%d-%d-%x"
	q.set(extension.HistoryHeader, fmt.Sprintf(point, latest.Cluster.Random, latest.Version, latest.Hash[:]))
	if latest.Format >= 4 {
		q.set(extension.LastingHeader, "true")
	}
	var (
		cluster uint64
		version config.Version
		hash    []byte
	)
	_, err := fmt.Sscanf(q.query.Get(extension.SinceParam), point, &cluster, &version, &hash)
	if err != nil || cluster != latest.Cluster.Random || len(hash) != len(config.Hash{}) {
		return
	}
	if version > latest.Version || latest.Contradicts(version, config.Hash(hash)) {
		q.set(extension.WentBackHeader, "true")
	}
}
