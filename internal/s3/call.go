package s3

import (
	"fmt"
	"slices"
	"strings"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/checksum"
	"baton.example/baton/internal/s3/cond"
	"baton.example/baton/internal/s3/ext"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/server/coord"
)

const (
	// invocationHeader is the AWS SDKs' name for a call. It is the same in each retry.
	invocationHeader = "Amz-Sdk-Invocation-Id"
	// attemptHeader counts a call's attempts, as in "attempt=1; max=3".
	attemptHeader = "Amz-Sdk-Request"
)

// namesCallsUniquely reports whether the client is an SDK whose invocation ids no other process repeats: it draws each from the
// system, or its runtime cannot fork. Others may seed a generator once, which forked workers then share. One worker's retry
// is then the same as another's, byte for byte, and both would be told that they had won.
func (q *request) namesCallsUniquely() bool {
	agent := q.Header("User-Agent") + " " + q.Header("X-Amz-User-Agent")
	return slices.ContainsFunc([]string{"Botocore/", "botocore/", "aws-cli/", "aws-sdk-go-v2/", "aws-sdk-java/", "aws-sdk-js/"},
		func(sdk string) bool { return strings.Contains(agent, sdk) })
}

// call returns the object.Write.Call of a conditional write, which is zero unless the client has given it a name of its own.
// The name is not signed, so it is bound to the access key and to what the request asks for. With it,
// no other caller and no other condition can be told that an earlier write was theirs.
func (q *request) call(match string) coord.Call {
	id := q.Header(invocationHeader)
	if id == "" || !q.namesCallsUniquely() || ext.AttemptsMayDiffer(&q.Exchange) {
		return coord.Call{}
	}
	call := coord.Call{Name: fmt.Sprintf("%q %v %q %q %q", id, q.access.ID, match, q.R.Header["If-None-Match"], q.Query.Get(spec.UploadIDParam))}
	for field := range strings.SplitSeq(q.Header(attemptHeader), ";") {
		call.First = call.First || strings.TrimSpace(field) == "attempt=1"
	}
	return call
}

// copyCall is call for a copy that stores some headers. Its name has all that the copy asks for, whatever its source holds by now.
func (q *request) copyCall(stored []record.Header, tags *record.Tags) coord.Call {
	call := q.call(q.Header("If-Match"))
	if call.Name == "" {
		return call
	}
	call.Name, call.Whole = call.Name+fmt.Sprintf(" %q", stored), true
	for _, name := range append(cond.OnSource().All(), spec.CopySourceHeader, directiveHeader, checksum.AlgorithmHeader) {
		call.Name += fmt.Sprintf(" %q", q.R.Header[name])
	}
	if tags != nil {
		call.Name += fmt.Sprintf(" %q", *tags)
	}
	return call
}
