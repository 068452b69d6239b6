package auth

import (
	"crypto/hmac"
	"math/rand/v2"
	"net/http"
	"strings"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/mux"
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
	key := a.gatewayKey(id)
	if key == nil {
		return nil
	}
	voucher, cached := a.vouchers.Load(key)
	if !cached {
		voucher = extension.NewVoucher(id.String(), a.SecretOf[key.Secret](id.String()))
		a.vouchers.Store(key, voucher)
	}
	return voucher.(*extension.Voucher)
}

// gatewayKey returns nil unless an id is that of a gateway's key, which is still valid.
func (a *Authenticator) gatewayKey(id config.KeyID) *config.Key {
	key := a.Configs.Config().Key(id)
	if key == nil || !key.ReadsRoutes || key.HasExpired(config.TimeOf(a.Now())) || a.SecretOf[key.Secret] == nil {
		return nil
	}
	return key
}

// CheckProof judges a gateway's answer to its connection's challenge. If that is right, it returns the gateway's
// access key, and a function that reports whether the key is still valid. Otherwise the function is nil.
func (a *Authenticator) CheckProof(x *transport.Exchange, cluster string) (accessKey string, trusted func() bool) {
	accessKey, proof, _ := strings.Cut(x.Header(mux.ProofHeader), " ")
	id, _ := config.ParseKeyID(accessKey) // other text gives an id that no key has
	key := a.gatewayKey(id)
	if key == nil {
		return "", nil
	}
	due := x.TakeChallenge(a.SecretOf[key.Secret](id.String()), cluster)
	if due == "" || !hmac.Equal([]byte(proof), []byte(due)) {
		return "", nil
	}
	return id.String(), func() bool {
		now := a.gatewayKey(id)
		return now != nil && now.Secret == key.Secret
	}
}

// AddsReservation reports whether the request is a reservation that a gateway has added to its client's write.
func (s *Sender) AddsReservation(x *transport.Exchange) bool {
	reserves := x.R.Method == http.MethodPost && x.Query.Has(extension.ReserveParam)
	return reserves && s.Gateway != "" && !s.Reserves
}
