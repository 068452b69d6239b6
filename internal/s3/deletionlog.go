package s3

import (
	"log/slog"
	"net/http"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/sys/deletionlog"
)

// deleting runs and logs a deletion. It refuses one whose line might be dropped.
func (q *request) deleting(file string, version record.VersionRef, deletion func() error) error {
	if err := q.refuseUnlogged(); err != nil {
		return err
	}
	err := deletion()
	q.logDeletion(file, version, err)
	return err
}

// logDeletion records who has deleted a file or a version of it, or the request's bucket if file is empty.
func (q *request) logDeletion(file string, version record.VersionRef, outcome error) {
	if q.mayHaveTakenEffect(outcome) {
		d := deletionlog.Deletion{Bucket: q.Bucket, File: file, Version: version.String(), InDoubt: outcome != nil}
		deletionlog.Write(q.Log, d, q.who()...)
	}
}

// setLifecycle logs who has replaced a bucket's rules, since their deletions name only a rule.
func (q *request) setLifecycle(rules []config.LifecycleRule) error {
	if len(rules) > 0 { // nothing may keep a rule from being removed
		if err := q.refuseUnlogged(); err != nil {
			return err
		}
	}
	err := q.Backend.SetLifecycle(q.caller, q.Bucket, rules)
	if q.mayHaveTakenEffect(err) {
		facts := []slog.Attr{slog.String("bucket", q.Bucket), slog.Int("rules", len(rules)), slog.Bool("sure", err == nil)}
		deletionlog.Always(q.Log, "lifecycle rules set", append(facts, q.who()...)...)
	}
	return err
}

func (q *request) mayHaveTakenEffect(outcome error) bool {
	return outcome == nil || q.explain(outcome).Status >= http.StatusInternalServerError
}

func (q *request) who() []slog.Attr {
	accessKey := "root"
	if !q.auth.IsRoot(q.access) {
		accessKey = q.access.ID.String()
	}
	who := []slog.Attr{
		slog.String("access_key", accessKey), slog.String("key_name", q.access.Name),
		slog.String("client", q.claim.Sender.Client.String()), slog.String("request_id", q.trace.id()),
	}
	if name := q.sessionName(); name != "" {
		who = append(who, slog.String("session", name))
	}
	return who
}

func (q *request) refuseUnlogged() error {
	if q.LogCrowded != nil && q.LogCrowded() {
		return s3err.New(http.StatusServiceUnavailable, "SlowDown",
			"The server's log is not being read, and every deletion must be logged. Nothing has changed; try again.")
	}
	return nil
}
