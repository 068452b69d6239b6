package extension

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"hash"
	"net/http"
	"net/netip"
	"strings"
	"sync"
)

// ViaHeader comes with every request that a gateway makes for a client's call. It has the gateway's access key,
// a space, and in base64 a Via and its MAC under that key's secret. A second value names an upload's pushes.
// No client can add one, since gateways of every release replace the header.
const ViaHeader = "Baton-Via"

// Via is what a gateway tells the servers' logs of a call.
type Via struct {
	Call   uint64 // random, and the request id of all of the call's requests
	Client netip.Addr
	// Reserves says that the call is itself the request for a reservation. Otherwise such a request is the gateway's.
	Reserves bool
}

const (
	viaBytes    = 8 + 16 + 1
	sealedBytes = viaBytes + sha256.Size
)

// Voucher writes and checks the ViaHeader of one key. It is safe for concurrent use.
type Voucher struct {
	accessKey string
	sealers   sync.Pool
}

type sealer struct {
	mac           hash.Hash
	given, proper [sealedBytes]byte
}

// seal appends the MAC to the Via in s.proper.
func (s *sealer) seal() {
	s.mac.Reset()
	s.mac.Write(s.proper[:viaBytes])
	s.mac.Sum(s.proper[:viaBytes])
}

// NewVoucher returns the Voucher of a gateway's key.
func NewVoucher(accessKey, secretKey string) *Voucher {
	v := &Voucher{accessKey: accessKey}
	v.sealers.New = func() any { return &sealer{mac: hmac.New(sha256.New, []byte(ViaHeader+secretKey))} }
	return v
}

// Vouch returns a ViaHeader.
func (v *Voucher) Vouch(via Via) string {
	s, client := v.sealers.Get().(*sealer), via.Client.As16()
	defer v.sealers.Put(s)
	binary.BigEndian.PutUint64(s.proper[:], via.Call)
	copy(s.proper[8:], client[:])
	s.proper[viaBytes-1] = 0
	if via.Reserves {
		s.proper[viaBytes-1] = 1
	}
	s.seal()
	return v.accessKey + " " + base64.RawURLEncoding.EncodeToString(s.proper[:])
}

// VouchedBy returns the access key that a ViaHeader names, whose Voucher must check it.
func VouchedBy(header string) string {
	accessKey, _, _ := strings.Cut(header, " ")
	return accessKey
}

// Check reports false unless the header was made with this key's secret.
func (v *Voucher) Check(header string) (Via, bool) {
	_, sealed, _ := strings.Cut(header, " ")
	if len(sealed) != base64.RawURLEncoding.EncodedLen(sealedBytes) {
		return Via{}, false
	}
	s := v.sealers.Get().(*sealer)
	defer v.sealers.Put(s)
	n, err := base64.RawURLEncoding.Decode(s.given[:], []byte(sealed))
	s.proper = s.given
	s.seal()
	if err != nil || n != sealedBytes || !hmac.Equal(s.given[:], s.proper[:]) {
		return Via{}, false
	}
	client := netip.AddrFrom16([16]byte(s.given[8:])).Unmap()
	return Via{binary.BigEndian.Uint64(s.given[:]), client, s.given[viaBytes-1] == 1}, true
}

// AnswersTheWrite reports whether the refusal of a gateway's reservation is the write's answer too. A 403 need not hold
// for the write itself, and a 501 means that it takes no reservation. Such a write goes to one server, which answers it.
func AnswersTheWrite(status int, h http.Header) bool {
	return status > http.StatusNotImplemented || h[FinalHeader] != nil
}
