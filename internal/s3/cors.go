package s3

import (
	"fmt"
	"net/http"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/cors"
	"baton.example/baton/internal/s3/s3err"
)

func (q *request) putBucketCORS() error {
	var document cors.Document
	if err := q.readDocument(cors.MaxBytes, &document); err != nil {
		return err
	}
	rules, err := document.Parse()
	if err != nil {
		return err
	}
	if err := q.Backend.SetCORS(q.caller, q.Bucket, rules); err != nil {
		return err
	}
	return q.respond(http.StatusOK)
}

// CheckBucket reports why S3 would refuse to create a bucket with this name and these rules. It trims the rules' values.
func CheckBucket(name string, rules []config.CORSRule) error {
	if !validBucketName(name) || len(rules) > cors.MaxRules {
		return fmt.Errorf("bucket %.80q: its name is not valid, or it has more than %d CORS rules", name, cors.MaxRules)
	}
	return cors.Check(name, rules)
}

func (q *request) getBucketCORS() error {
	b, err := q.latestBucket()
	if err != nil {
		return err
	}
	if len(b.CORS) == 0 {
		return s3err.New(http.StatusNotFound, "NoSuchCORSConfiguration", "The bucket has no CORS rules.")
	}
	return q.respondXML(http.StatusOK, cors.Show(b.CORS))
}

func (q *request) deleteBucketCORS() error {
	if err := q.Backend.SetCORS(q.caller, q.Bucket, nil); err != nil {
		return err
	}
	return q.respond(http.StatusNoContent)
}

func (q *request) preflight() error {
	if err := cors.Preflight(&q.Exchange, q.found); err != nil {
		return err
	}
	return q.respond(http.StatusOK)
}
