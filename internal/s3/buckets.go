package s3

import (
	"encoding/xml"
	"net/http"
	"net/netip"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/ext"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/server/access"
)

const (
	regionHeader    = "X-Amz-Bucket-Region"
	maxBucketName   = 63
	maxSnapshotName = 128
)

func validBucketName(name string) bool {
	if _, err := netip.ParseAddr(name); err == nil || len(name) < 3 || len(name) > maxBucketName {
		return false
	}
	for label := range strings.SplitSeq(name, ".") {
		if label == "" || strings.Trim(label, "-") != label || strings.Trim(label, "abcdefghijklmnopqrstuvwxyz0123456789-") != "" {
			return false
		}
	}
	return true
}

func (q *request) createBucket() error {
	isWorkers := q.caller.Worker && q.Bucket == config.StandbyBucket
	if !validBucketName(q.Bucket) && !isWorkers {
		return s3err.BadRequest("InvalidBucketName", "A bucket's name is a host name of 3 to 63 lower-case letters, digits, hyphens and dots, and not an IP address.")
	}
	b, err := q.openBody(spec.MaxXMLBytes)
	if err != nil {
		return err
	}
	defer b.Close()
	var settings struct {
		XMLName            xml.Name `xml:"CreateBucketConfiguration"`
		LocationConstraint string
		Tags               *tagSet
		Unknown            *xml.Name `xml:",any"`
	}
	if err := decodeXML(b, maxXMLTags, &settings); err != nil {
		return err
	}
	if settings.Unknown != nil {
		return s3err.NotImplemented("the element " + settings.Unknown.Local)
	}
	if settings.LocationConstraint != "" && !q.region.Takes(settings.LocationConstraint) {
		return s3err.BadRequest("InvalidLocationConstraint", "The only region is "+q.region.Name()+".")
	}
	if name := q.caller.Snapshot; len(name) > maxSnapshotName || !httpguts.ValidHeaderFieldValue(name) {
		return s3err.InvalidArgument("A snapshot's name is at most 128 bytes, with no control character.")
	}
	if settings.Tags != nil {
		if q.caller.Tags, err = tagsIn(tagging{TagSet: settings.Tags}, record.MaxBucketTags); err != nil {
			return err
		}
	}
	if q.caller.Locks, err = q.asksForLocks(); err != nil {
		return err
	}
	act := q.Backend.CreateBucket
	switch q.Query.Get(extension.RestoreParam) {
	case extension.RestoreBegin:
		act = q.beginRestore
	case extension.RestoreRevive:
		act = q.Backend.BeginRestore
	case extension.RestoreEnd:
		act = q.Backend.EndRestore
	}
	if err := act(q.caller, q.Bucket); err != nil {
		return err
	}
	q.Set("Location", "/"+q.Bucket)
	return q.respond(http.StatusOK)
}

// beginRestore brings back no bucket that was deleted here. One that is deleted after this check has passed the request, which is then refused.
func (q *request) beginRestore(c access.Caller, name string) error {
	cfg, err := q.Backend.Latest()
	if err != nil {
		return err
	}
	mayBeDeleted := cfg.HasRemoved(config.WholeBucket, name) || !cfg.KnowsEveryRemoval()
	if mayBeDeleted && cfg.BucketNamed(name) == nil {
		return s3err.New(http.StatusConflict, extension.BucketWasDeletedCode,
			"This cluster has deleted a bucket of that name, or does not know all that it has deleted. To restore it all the same, add --accept-revival.")
	}
	return q.Backend.BeginRestore(c, name)
}

func (q *request) headBucket() error {
	if err := q.Backend.HeadBucket(q.caller, q.Bucket); err != nil {
		return err
	}
	if q.Query.Get(extension.RestoreParam) == extension.RestoreAsk {
		restoring, err := q.Backend.Restoring(q.caller, q.Bucket)
		if err != nil {
			return err
		}
		q.Set(extension.RestoringHeader, strconv.FormatBool(restoring))
		q.Set(extension.GuardsHeader, "true")
		q.ext.TellTime(&q.Exchange)
		if b := q.Backend.Config().BucketNamed(q.Bucket); b != nil && b.Snapshot != "" {
			q.Set(extension.SnapshotHeader, b.Snapshot)
			q.tellTwin(b)
		}
	}
	q.Set(regionHeader, q.region.Name())
	return q.respond(http.StatusOK)
}

func (q *request) deleteBucket() error {
	if err := q.refuseWhileRestoring(); err != nil {
		return err
	}
	if err := q.deleting("", record.VersionRef{}, func() error { return q.Backend.DeleteBucket(q.caller, q.Bucket) }); err != nil {
		return err
	}
	return q.respond(http.StatusNoContent)
}

func (q *request) getBucketLocation() error {
	if err := q.Backend.HeadBucket(q.caller, q.Bucket); err != nil {
		return err
	}
	location := struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ LocationConstraint"`
		Region  string   `xml:",chardata"`
	}{}
	if q.region.Name() != sigv4.Region { // S3 writes us-east-1 as no constraint
		location.Region = q.region.Name()
	}
	return q.respondXML(http.StatusOK, location)
}

type listedBucket struct{ Name, CreationDate, BucketRegion string }

type bucketList struct {
	XMLName           xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListAllMyBucketsResult"`
	Owner             *owner
	Buckets           struct{ Bucket []listedBucket }
	Prefix            string `xml:",omitempty"`
	ContinuationToken string `xml:",omitempty"`
}

// listBuckets returns every bucket unless max-buckets is given: a client that does not ask for pages would not follow them.
func (q *request) listBuckets() error {
	limit, err := q.count("max-buckets", spec.MaxPageBuckets)
	if err != nil {
		return err
	}
	if limit == 0 {
		return s3err.InvalidArgument("max-buckets must be at least 1.")
	}
	from, err := parsePageToken(q.Query.Get("continuation-token"))
	if err != nil {
		return err
	}
	if err := q.markHistory(); err != nil {
		return err
	}
	cfg, err := q.Backend.Latest()
	if err != nil {
		return err
	}
	q.ext.TellSalvages(&q.Exchange)
	ext.TellHistory(q.ResponseHeader(), q.Query, cfg)
	d := document{q: q, group: q.claim.AccessKey}
	defer d.release()
	list := bucketList{Owner: soleOwner(), Prefix: q.Query.Get("prefix")}
	region, paged := q.Query.Get("bucket-region"), q.Query.Has("max-buckets")
	for b := range q.visibleBuckets(cfg, from) {
		if !strings.HasPrefix(b.Name, list.Prefix) || region != "" && !q.region.Takes(region) {
			continue
		}
		if !q.policy().Reaches(b.Name) {
			continue
		}
		if b.Name == config.StandbyBucket {
			continue // a backup or a mirror could not create it elsewhere
		}
		if paged && len(list.Buckets.Bucket) == limit {
			list.ContinuationToken = pageToken(b.Name)
			break
		}
		if err := d.grow(len(b.Name) + entryBytes); err != nil {
			return err
		}
		list.Buckets.Bucket = append(list.Buckets.Bucket, listedBucket{b.Name, b.Created.Std().Format(spec.TimeFormat), q.region.Name()})
	}
	return q.respondXML(http.StatusOK, list)
}

// markHistory is for a key that may read everything, as a backup's may. It must come before the config is read for ext.TellHistory.
func (q *request) markHistory() error {
	if !q.Query.Has(extension.MarkParam) || !q.access.Admin && !q.access.ReadsAll {
		return nil
	}
	return q.Backend.MarkHistory()
}
