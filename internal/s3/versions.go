package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/object"
)

const (
	versionHeader       = "X-Amz-Version-Id"
	sourceVersionHeader = "X-Amz-Copy-Source-Version-Id"
	markerHeader        = "X-Amz-Delete-Marker"
	// nullVersion is the id of what was written while versioning was not enabled.
	nullVersion = "null"
)

func errBadVersion() error {
	return s3err.InvalidArgument("The version id is not one that Baton gave out.")
}

// versionAsked is zero unless the request names a version.
func (q *request) versionAsked() (record.VersionRef, error) {
	version, ok := record.ParseVersionRef(q.Query.Get(spec.VersionParam))
	if !ok && q.Query.Has(spec.VersionParam) {
		return version, errBadVersion()
	}
	return version, nil
}

// readFile reads the version that the request names, or else the current one.
func (q *request) readFile(how object.Read) (*object.File, error) {
	version, err := q.versionAsked()
	if err != nil {
		return nil, err
	}
	how.Bucket, how.Key, how.Version = q.Bucket, q.Key, version
	file, err := q.Backend.Read(q.caller, how)
	return file, q.explainMarker(err, version)
}

// explainMarker returns the error of a call about a version, and tells of the delete marker that it may have found.
func (q *request) explainMarker(err error, asked record.VersionRef) error {
	marker, found := errors.AsType[*object.MarkerError](err)
	if !found || q.isPublicsOnly() {
		return err
	}
	q.Set(markerHeader, "true")
	q.Set(versionHeader, marker.Version.String())
	if asked.IsZero() {
		return err
	}
	q.setLastModified(&record.Record{Meta: record.Meta{Modified: marker.Modified}})
	q.Set("Allow", http.MethodDelete)
	return s3err.New(http.StatusMethodNotAllowed, "MethodNotAllowed", "The version is a delete marker.")
}

// setVersion names the version that was read from a bucket, which may be nil, unless that has never had versioning.
func (q *request) setVersion(header string, b *config.Bucket, v record.VersionRef) {
	if !v.IsZero() || b != nil && b.Versioning != record.Unversioned {
		q.Set(header, cmp.Or(v.String(), nullVersion))
	}
}

func (q *request) setSourceVersion() {
	q.setVersion(sourceVersionHeader, q.config.BucketNamed(q.source.bucket), q.copied)
}

type versioningDocument struct {
	XMLName   xml.Name  `xml:"VersioningConfiguration"`
	Namespace string    `xml:"xmlns,attr"`
	Status    string    `xml:",omitempty"`
	MfaDelete string    `xml:",omitempty"`
	Unknown   *xml.Name `xml:",any"`
}

// latestBucket returns the request's bucket with every setting that was made before the call.
func (q *request) latestBucket() (*config.Bucket, error) {
	cfg, err := q.Backend.Latest()
	if err != nil {
		return nil, err
	}
	return q.bucketIn(cfg, access.Read)
}

func (q *request) getBucketVersioning() error {
	b, err := q.currentBucket()
	if err != nil {
		return err
	}
	return q.respondXML(http.StatusOK, versioningDocument{Namespace: spec.Namespace, Status: b.Versioning.String()})
}

func (q *request) putBucketVersioning() error {
	var document versioningDocument
	if err := q.readDocument(maxSettingBytes, &document); err != nil {
		return err
	}
	if document.MfaDelete != "" && document.MfaDelete != "Disabled" {
		return s3err.NotImplemented("MfaDelete")
	}
	var mode record.Versioning
	if mode.UnmarshalText([]byte(document.Status)) != nil || document.Unknown != nil {
		return s3err.BadRequest("MalformedXML",
			"VersioningConfiguration must hold only a Status, which is Enabled or Suspended.")
	}
	if mode == record.Suspended {
		if restoring, err := q.Backend.Restoring(q.caller, q.Bucket); restoring || err != nil {
			return cmp.Or(err, access.ErrBeingRestored)
		}
	}
	if err := q.Backend.SetVersioning(q.caller, q.Bucket, mode); err != nil {
		return err
	}
	return q.respond(http.StatusOK)
}

// selectVersions reads the markers of a listing of versions.
func (q *request) selectVersions(w *walk, key, version string) (object.VersionSelection, error) {
	s := object.VersionSelection{Selection: w.selection()}
	s.Limit, s.Abandoned = w.limit, func() bool { return q.R.Context().Err() != nil }
	if version == "" {
		return s, nil
	}
	below, ok := record.ParseVersionRef(version)
	if !ok || key == "" {
		return s, s3err.InvalidArgument("version-id-marker must be an id that Baton gave out, and needs a key-marker.")
	}
	if key >= w.prefix && w.commonPrefix(key) == "" {
		s.From, s.Below = key, below
	}
	return s, nil
}

func (q *request) listVersions() error {
	marker, versionMarker := q.Query.Get("key-marker"), q.Query.Get("version-id-marker")
	w, l, err := q.newWalk(marker, "", "max-keys")
	if err != nil {
		return err
	}
	selection, err := q.selectVersions(w, marker, versionMarker)
	var page object.VersionPage
	if err == nil && w.limit == 0 {
		err = q.Backend.HeadBucket(q.caller, q.Bucket)
	} else if err == nil {
		page, err = q.Backend.ListVersions(q.caller, q.Bucket, selection)
	}
	if err != nil {
		return err
	}
	result := struct {
		XMLName             xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListVersionsResult"`
		KeyMarker           spec.ExactText
		VersionIDMarker     string         `xml:"VersionIdMarker"`
		NextKeyMarker       spec.ExactText `xml:",omitempty"`
		NextVersionIDMarker string         `xml:"NextVersionIdMarker,omitempty"`
		*objectList
	}{KeyMarker: l.encode(marker), VersionIDMarker: versionMarker, objectList: l}
	l.IsTruncated = page.More
	for i := range page.Versions {
		v := &page.Versions[i]
		folder := w.commonPrefix(v.Name)
		if folder != "" {
			l.CommonPrefixes = append(l.CommonPrefixes, listedPrefix{l.encode(folder)})
		} else {
			l.Files = q.versionForm(v).appendFile(l.Files, l.encode(v.Name), &v.Record)
		}
		if page.More {
			result.NextKeyMarker, result.NextVersionIDMarker = l.encode(cmp.Or(folder, v.Name)), v.Place.String()
		}
	}
	return q.respondXML(http.StatusOK, result)
}

func (q *request) versionForm(v *object.Version) fileForm {
	form := fileForm{element: "Version", owner: soleOwner(), tags: q.wantsTags(),
		more: fmt.Sprintf("<VersionId>%s</VersionId><IsLatest>%t</IsLatest>", v.Ref, v.Latest)}
	if v.Record.IsMarker() {
		form.element = "DeleteMarker"
	}
	return form
}
