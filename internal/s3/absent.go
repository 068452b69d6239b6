package s3

import (
	"encoding/xml"
	"net/http"

	"baton.example/baton/internal/server/object"
)

// Baton has neither versions nor tags. These calls answer as S3 does for a bucket that has never used them.

// nullVersion is the id of a file's only version in a bucket without versioning.
const nullVersion = "null"

func (q *request) listVersions() error {
	marker, versionMarker := q.query.Get("key-marker"), q.query.Get("version-id-marker")
	if versionMarker != "" && (versionMarker != nullVersion || marker == "") {
		return invalidArgument("version-id-marker must be null, and needs a key-marker.")
	}
	l, w, err := q.listObjects(marker, "", fileForm{"Version", soleOwner(), "<VersionId>" + nullVersion + "</VersionId><IsLatest>true</IsLatest>"})
	if err != nil {
		return err
	}
	result := struct {
		XMLName             xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListVersionsResult"`
		KeyMarker           exactText
		VersionIDMarker     string    `xml:"VersionIdMarker"`
		NextKeyMarker       exactText `xml:",omitempty"`
		NextVersionIDMarker string    `xml:"NextVersionIdMarker,omitempty"`
		objectList
	}{KeyMarker: l.encode(marker), VersionIDMarker: versionMarker, objectList: *l}
	if w.truncated {
		result.NextKeyMarker, result.NextVersionIDMarker = l.encode(w.last), nullVersion
	}
	return q.respondXML(http.StatusOK, result)
}

// getVersioning answers as S3 does for a bucket that has never had versioning.
func (q *request) getVersioning() error {
	if err := q.Backend.HeadBucket(q.bucket); err != nil {
		return err
	}
	return q.respondXML(http.StatusOK, struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ VersioningConfiguration"`
	}{})
}

// getTagging answers that the file has no tags, since none can be set. The AWS CLI asks before it copies a large file.
func (q *request) getTagging() error {
	if _, err := q.Backend.Read(object.Read{Bucket: q.bucket, Key: q.key}); err != nil {
		return err
	}
	return q.respondXML(http.StatusOK, struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ Tagging"`
		TagSet  struct{}
	}{})
}
