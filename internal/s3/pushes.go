package s3

import (
	"net/http"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/s3/auth"
	"baton.example/baton/internal/server/blob"
)

// suggestPushes is for the answer to a reservation. A renewal comes after the last byte, and a copy has no bytes.
func (q *request) suggestPushes() {
	uploads := q.claim.Sender.AddsReservation(&q.Exchange) && auth.ClientsMethod(&q.Exchange) == http.MethodPut && q.source == nil
	renews := q.R.Header[extension.PlacedHeader] != nil && q.R.Header[extension.ReservationHeader] == nil
	if !uploads || renews || q.Suggest == nil {
		return
	}
	size, chunked := extension.ContentBytes(q.R)
	if !chunked {
		size = auth.ClientsBytes(&q.Exchange)
	}
	if s := q.Suggest(size); s != nil {
		q.Set(extension.PushHeader, s.String())
	}
}

// pushes returns nil unless a gateway says that it pushes the body's blobs.
func (q *request) pushes() *blob.Pushes {
	if via := q.R.Header[extension.ViaHeader]; q.claim.Sender.Gateway != "" && len(via) == 2 {
		if name, ok := wire.ParsePushName(via[1]); ok {
			return &blob.Pushes{Name: name}
		}
	}
	return nil
}

// reportPushes lets the gateway stop making pushes that go unused.
func (q *request) reportPushes(p *blob.Pushes) {
	if p != nil && p.Wasted() {
		q.Set(extension.PushHeader, extension.PushesWasted)
	}
}
