package routing

import (
	"errors"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
)

func TestTheClientSendsNoWriteForWhichItGotNoDate(t *testing.T) {
	c := start(t)
	c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.URL.Path == extension.ReadyPath {
			w.WriteHeader(http.StatusBadGateway) // as a proxy would
		} else {
			front.ServeHTTP(w, r)
		}
	})
	files := &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("k")}}}
	_, err := c.sdk.DeleteObjects(c.Context(), &s3.DeleteObjectsInput{Bucket: new(bucket), Delete: files})
	if err == nil || errors.Is(err, client.ErrIndeterminate) {
		t.Errorf("the call ended with %v", err)
	}
	c.inject(nil)
	c.holds("k", "old")
}
