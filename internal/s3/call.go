package s3

import (
	"fmt"
	"strings"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
)

const (
	// invocationHeader is the AWS SDKs' name for a call. It is the same in each retry.
	invocationHeader = "Amz-Sdk-Invocation-Id"
	// attemptHeader counts a call's attempts, as in "attempt=1; max=3".
	attemptHeader = "Amz-Sdk-Request"
)

// call returns the object.Write.Call of a conditional write, which is zero if the client has not named it.
// The name is not signed, so it is bound to the access key and to what the request asks for. With it,
// no other caller and no other condition can be told that an earlier write was theirs.
func (q *request) call(match string) coord.Call {
	id := q.header(invocationHeader)
	if id == "" {
		return coord.Call{}
	}
	call := coord.Call{Name: fmt.Sprintf("%q %v %q %q %q", id, q.access.ID, match, q.r.Header["If-None-Match"], q.query.Get(uploadIDParam))}
	for field := range strings.SplitSeq(q.header(attemptHeader), ";") {
		call.First = call.First || strings.TrimSpace(field) == "attempt=1"
	}
	return call
}

// copyCall is call for a copy that stores some headers. Its name has all that the copy asks for, whatever its source holds by now.
func (q *request) copyCall(stored []record.Header) coord.Call {
	call := q.call(q.header("If-Match"))
	if call.Name == "" {
		return call
	}
	call.Name, call.Whole = call.Name+fmt.Sprintf(" %q", stored), true
	for _, name := range append(sourceConditions().all(), copySourceHeader, directiveHeader, algorithmHeader) {
		call.Name += fmt.Sprintf(" %q", q.r.Header[name])
	}
	return call
}
