package coord

import "baton.example/baton/internal/proto/wire"

// releaseUnsent gives up the write's bytes if it never sent a record that names them.
func (w *writer) releaseUnsent() {
	if w.bytes != nil && !w.everSent {
		w.bytes.release()
	}
}

// release drops a blob that no record names. Only its writer could name it, so it can go at once.
// A server that misses the message drops it in its sweep.
func (u *upload) release() {
	u.tell(u.visited, wire.Request{Release: &wire.Release{Key: u.key, Blob: u.blob.ID}})
}
