package s3

import (
	"encoding/xml"
	"net/http"
	"strconv"
	"strings"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/sts"
	"baton.example/baton/internal/server/object"
)

const (
	tagsHeader          = "X-Amz-Tagging"
	tagsDirectiveHeader = "X-Amz-Tagging-Directive"
	maxTaggingBytes     = 128 << 10
)

type tagging struct {
	XMLName   xml.Name  `xml:"Tagging"`
	Namespace string    `xml:"xmlns,attr"`
	TagSet    *tagSet   `xml:"TagSet"`
	Unknown   *xml.Name `xml:",any"`
}

type tagSet struct {
	Tags    []record.Tag `xml:"Tag"`
	Unknown *xml.Name    `xml:",any"`
}

// taken puts the refusal of some tags in S3's words.
func taken(tags record.Tags, err error) (record.Tags, error) {
	if err != nil {
		return "", s3err.BadRequest("InvalidTag", "Nothing was changed, because "+err.Error()+".")
	}
	return tags, nil
}

func tagsIn(document tagging, most int) (record.Tags, error) {
	if document.TagSet == nil || document.Unknown != nil || document.TagSet.Unknown != nil {
		return "", s3err.BadRequest("MalformedXML", "Tagging must hold only a TagSet, and that only Tag elements.")
	}
	return taken(record.NewTags(document.TagSet.Tags, most))
}

func (q *request) tagsInBody(most int) (record.Tags, error) {
	var document tagging
	if err := q.readDocument(maxTaggingBytes, &document); err != nil {
		return "", err
	}
	return tagsIn(document, most)
}

// tagsOfNewFile returns the tags that a write brings. A form has them as XML.
func (q *request) tagsOfNewFile() (record.Tags, error) {
	text := q.Header(tagsHeader)
	switch {
	case text == "":
		return "", nil
	case q.claim.Form == nil || q.claim.Form.Fields["Tagging"] == nil:
		return taken(record.ParseTags(text, record.MaxFileTags))
	}
	var document tagging
	if err := spec.UnmarshalStrictly([]byte(text), &document); err != nil {
		return "", err
	}
	return tagsIn(document, record.MaxFileTags)
}

// tagsOfCopy returns nil if the copy gets its source's.
func (q *request) tagsOfCopy() (*record.Tags, error) {
	switch q.Header(tagsDirectiveHeader) {
	case "", "COPY":
		return nil, nil
	case "REPLACE":
		tags, err := q.tagsOfNewFile()
		return &tags, err
	}
	return nil, s3err.InvalidArgument("x-amz-tagging-directive must be COPY or REPLACE.")
}

// wantsTags needs the signer's word, or the holder of a URL for a download could read the file's tags too.
func (q *request) wantsTags() bool {
	return q.R.Header[extension.TagsHeader] != nil && q.claim.Payload.Signs(strings.ToLower(extension.TagsHeader))
}

// setTags tells of a file's tags in the answer to a download.
func (q *request) setTags(tags record.Tags) {
	if tags == "" || q.isPublicsOnly() || !q.policy().Allows(sts.GetObjectTagging, q.Bucket, q.Key) {
		return
	}
	q.Set("X-Amz-Tagging-Count", strconv.Itoa(1+strings.Count(string(tags), "&")))
	if q.wantsTags() {
		q.Set(tagsHeader, string(tags))
	}
}

func (q *request) respondTags(tags record.Tags) error {
	return q.respondXML(http.StatusOK, tagging{Namespace: spec.Namespace, TagSet: &tagSet{Tags: tags.List()}})
}

func (q *request) getObjectTagging() error {
	file, err := q.readFile(object.Read{})
	if err != nil {
		return err
	}
	q.setVersion(versionHeader, q.found, file.Version)
	return q.respondTags(file.Meta.Tags())
}

func (q *request) putObjectTagging() error {
	tags, err := q.tagsInBody(record.MaxFileTags)
	if err != nil {
		return err
	}
	return q.retag(tags, http.StatusOK)
}

func (q *request) deleteObjectTagging() error { return q.retag("", http.StatusNoContent) }

func (q *request) retag(tags record.Tags, status int) error {
	return q.changeVersion(status, func(file object.Read) (record.VersionRef, error) {
		return q.Backend.SetTags(q.caller, file, tags)
	})
}

// changeVersion serves a change of the tags or the lock of the version that the request names.
func (q *request) changeVersion(status int, change func(object.Read) (record.VersionRef, error)) error {
	asked, err := q.versionAsked()
	if err != nil {
		return err
	}
	version, err := change(object.Read{Bucket: q.Bucket, Key: q.Key, Version: asked})
	if err != nil {
		return q.explainMarker(err, asked)
	}
	q.setVersion(versionHeader, q.found, version)
	return q.respond(status)
}

func (q *request) getBucketTagging() error {
	b, err := q.latestBucket()
	if err != nil {
		return err
	}
	if b.Tags == "" {
		return s3err.New(http.StatusNotFound, "NoSuchTagSet", "The bucket has no tags.")
	}
	return q.respondTags(b.Tags)
}

func (q *request) putBucketTagging() error {
	tags, err := q.tagsInBody(record.MaxBucketTags)
	if err != nil {
		return err
	}
	return q.setOption(config.ItsTags, config.Options{Tags: tags}, http.StatusNoContent)
}
