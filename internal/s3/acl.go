package s3

import (
	"encoding/xml"
	"net/http"
)

// Every bucket is like one of S3's with ACLs turned off: its owner has full control, and access keys decide the rest.

const (
	aclHeader     = "X-Amz-Acl"
	ownerEnforced = "BucketOwnerEnforced"
	fullControl   = "FULL_CONTROL"
)

func errACLsOff() error {
	return badRequest("AccessControlListNotSupported", "The bucket does not allow ACLs. Use access keys or presigned URLs to share files.")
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
	b, err := q.openBody(maxXMLBytes)
	if err != nil {
		return err
	}
	defer b.close()
	var acl aclDocument
	if err := decodeXML(b, maxXMLTags, &acl); err != nil {
		return err
	}
	if canned := b.size == 0 && q.header(aclHeader) != ""; !canned && !acl.grantsOnlyTheOwner() {
		return errACLsOff()
	}
	if err := q.requireTarget(); err != nil {
		return err
	}
	return q.respond(http.StatusOK)
}
