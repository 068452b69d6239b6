package s3

import (
	"math/rand/v2"
	"net/http"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
)

// sender says where a request comes from. Only the logs and admissions go by it.
type sender struct {
	extension.Via
	gateway string // the access key of the gateway that has vouched for the Via, if any
}

// senderOf believes a gateway that proves its key, a proxy that the operator has named, and otherwise only the socket.
func (h *handler) senderOf(r *http.Request) sender {
	if header := r.Header[extension.ViaHeader]; header != nil {
		accessKey := extension.VouchedBy(header[0])
		if voucher := h.voucherOf(accessKey); voucher != nil {
			if via, ok := voucher.Check(header[0]); ok {
				return sender{via, accessKey}
			}
		}
	}
	return sender{Via: extension.Via{Call: rand.Uint64(), Client: h.Proxies.Client(r)}}
}

// voucherOf returns nil unless an access key is a gateway's.
func (h *handler) voucherOf(accessKey string) *extension.Voucher {
	id, _ := config.ParseKeyID(accessKey) // other text gives an id that no key has
	key := h.Backend.Config().Key(id)
	if key == nil || !key.ReadsRoutes || key.HasExpired(config.TimeOf(h.Now())) || h.SecretOf[key.Secret] == nil {
		return nil
	}
	voucher, cached := h.vouchers.Load(key)
	if !cached {
		voucher = extension.NewVoucher(id.String(), h.SecretOf[key.Secret](id.String()))
		h.vouchers.Store(key, voucher)
	}
	return voucher.(*extension.Voucher)
}
