package s3

import "fmt"

// invocationHeader is the AWS SDKs' name for a call. It is the same in each retry.
const invocationHeader = "Amz-Sdk-Invocation-Id"

// call returns the object.Write.Call of a conditional write, or "" if the client has not named it.
// The name is not signed, so it is bound to the access key and to what the request asks for. With it,
// no other caller and no other condition can be told that an earlier write was theirs.
func (q *request) call(match string) string {
	id := q.header(invocationHeader)
	if id == "" {
		return ""
	}
	return fmt.Sprintf("%q %v %q %q %q", id, q.access.ID, match, q.r.Header["If-None-Match"], q.query.Get(uploadIDParam))
}
