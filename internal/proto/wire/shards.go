package wire

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// But for Show, these requests are only for wide groups. Those that name a piece, such as GetCopy
// and FetchPiece, take the id of a shard as well as that of a blob.

// Show asks a member which synced pieces it has of some blobs of a group (rule B6). It answers OK only under the Epoch.
// The answer is in Shown, in the same order. Sizes has about the size of each blob that it shows, and CaughtUp says
// that it has no backlog of the group's copies to code.
type Show struct {
	Group record.GroupID
	Epoch config.Epoch
	Blobs []record.BlobID
}

// PutShard asks the holder of a shard's slot to sync the Payload as that shard (rule B8). OK shows that it has these very bytes,
// under the Epoch. Absent says that it knows the blob to be dead.
type PutShard struct {
	Shard record.BlobID
	Epoch config.Epoch
	Key   record.Key
	Sums  record.Sums
}

// Coded tells a holder that every holder has shown its shard of these blobs under the Epoch, so their copies are surplus (rule B9a).
type Coded struct {
	Group record.GroupID
	Epoch config.Epoch
	Blobs []record.BlobID
}

// GroupCode is a wide group's code.
type GroupCode struct {
	Group record.GroupID
	Code  config.Code
}
