package object

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
)

const bucketCallName = "after-bucket-%d-%s"

// bucketCall is what a gateway's attempts at one call on a bucket share, so that they take effect once between them.
// It is zero for any other call.
type bucketCall struct {
	// token is the one that the controller spends on a creation or a setting.
	token config.Token
	// lastBucket is the newest bucket from before the call. A deletion has no token, and spares the newer ones instead.
	lastBucket record.BucketID
}

// NameBucketCall returns the access.Caller.Call for all attempts at a call on a bucket, which begins under a config.
func NameBucketCall(random string, cfg *config.Config) string {
	return fmt.Sprintf(bucketCallName, cfg.LastBucket, random)
}

func bucketCallOf(c access.Caller) (call bucketCall) {
	if _, err := fmt.Sscanf(c.Call, bucketCallName, &call.lastBucket, new(string)); err != nil {
		return bucketCall{}
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q", c.Bucket, c.Call))
	call.token = config.Token(binary.BigEndian.Uint64(sum[:]))
	return call
}

func (c bucketCall) mayDelete(id record.BucketID) bool { return c.token == 0 || id <= c.lastBucket }
