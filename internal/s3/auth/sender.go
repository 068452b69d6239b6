package auth

import (
	"math/rand/v2"
	"net/http"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/transport"
)

// Sender says where a request comes from. Only the logs and admissions go by it.
type Sender struct {
	extension.Via
	Gateway string // the access key of the gateway that has vouched for the Via, if any
}

// SenderOf believes a gateway that proves its key, a proxy that the operator has named, and otherwise only the socket.
func (a *Authenticator) SenderOf(r *http.Request) Sender {
	if header := r.Header[extension.ViaHeader]; header != nil {
		accessKey := extension.VouchedBy(header[0])
		if voucher := a.voucherOf(accessKey); voucher != nil {
			if via, ok := voucher.Check(header[0]); ok {
				return Sender{via, accessKey}
			}
		}
	}
	return Sender{Via: extension.Via{Call: rand.Uint64(), Client: a.Proxies.Client(r)}}
}

// voucherOf returns nil unless an access key is a gateway's.
func (a *Authenticator) voucherOf(accessKey string) *extension.Voucher {
	id, _ := config.ParseKeyID(accessKey) // other text gives an id that no key has
	key := a.Configs.Config().Key(id)
	if key == nil || !key.ReadsRoutes || key.HasExpired(config.TimeOf(a.Now())) || a.SecretOf[key.Secret] == nil {
		return nil
	}
	voucher, cached := a.vouchers.Load(key)
	if !cached {
		voucher = extension.NewVoucher(id.String(), a.SecretOf[key.Secret](id.String()))
		a.vouchers.Store(key, voucher)
	}
	return voucher.(*extension.Voucher)
}

// AddsReservation reports whether the request is a reservation that a gateway has added to its client's write.
func (s *Sender) AddsReservation(x *transport.Exchange) bool {
	reserves := x.R.Method == http.MethodPost && x.Query.Has(extension.ReserveParam)
	return reserves && s.Gateway != "" && !s.Reserves
}
