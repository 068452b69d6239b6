package s3

import (
	"encoding/xml"
	"net/http"

	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
)

// Every bucket is like one of S3's with ACLs turned off: its owner has full control, and access keys decide the rest.

const (
	aclHeader     = "X-Amz-Acl"
	ownerEnforced = "BucketOwnerEnforced"
	fullControl   = "FULL_CONTROL"
)

func errACLsOff() error {
	return s3err.BadRequest("AccessControlListNotSupported", "The bucket does not allow ACLs. Use access keys or presigned URLs to share files.")
}

func (q *request) getACL() error {
	owner := "<ID>" + soleOwner().ID + "</ID><DisplayName>" + soleOwner().DisplayName + "</DisplayName>"
	return fixed("AccessControlPolicy", "<Owner>"+owner+"</Owner><AccessControlList><Grant>"+
		`<Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="CanonicalUser">`+owner+"</Grantee>"+
		"<Permission>"+fullControl+"</Permission></Grant></AccessControlList>")(q)
}

type aclDocument struct {
	XMLName           xml.Name `xml:"AccessControlPolicy"`
	Owner             *xml.Name
	AccessControlList struct{ Grant []aclGrant }
}

type aclGrant struct {
	Grantee struct {
		ID      string
		Ignored *xml.Name `xml:",any"`
	}
	Permission string
}

func (d *aclDocument) grantsOnlyTheOwner() bool {
	grants := d.AccessControlList.Grant
	return len(grants) == 1 && grants[0].Grantee.ID == soleOwner().ID && grants[0].Permission == fullControl
}

// putACL accepts only the ACL that everything has, which clients write back after a copy. screenHeaders has judged a canned one.
func (q *request) putACL() error {
	b, err := q.openBody(spec.MaxXMLBytes)
	if err != nil {
		return err
	}
	defer b.Close()
	var acl aclDocument
	if err := decodeXML(b, maxXMLTags, &acl); err != nil {
		return err
	}
	if canned := b.Size == 0 && q.Header(aclHeader) != ""; !canned && !acl.grantsOnlyTheOwner() {
		return errACLsOff()
	}
	if err := q.requireTarget(); err != nil {
		return err
	}
	return q.respond(http.StatusOK)
}
