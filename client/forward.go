package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
)

// Sender is whoever has sent a request to a proxy.
type Sender interface {
	// Target returns what the request's host and path name. A mistake costs routing, and never a right answer.
	Target() (bucket, key string)
	// Waited returns how long ago the sender's last byte may have reached the proxy's machine.
	Waited() time.Duration
	// HungUp reports whether the sender has closed its connection.
	HungUp() bool
	// Behind reports whether the proxy has more work than CPU, so that a late answer says nothing of its server.
	Behind() bool
	// AwaitTurn is called once a write has its reservation, and so can no longer turn late. It may hold the write back.
	AwaitTurn() error
	// Lead returns up to extension.LeadBytes from the start of the body, which still yields them afterwards.
	Lead() ([]byte, error)
	// KeepBody is called once a server has accepted the signature. It returns a GetBody, or nil if there is no room.
	KeepBody() func() (io.ReadCloser, error)
	// Hold is asked before a small download or a document is read into memory. If it says no, that is streamed.
	Hold(bytes int64) bool
	// KeepWaiting is called, from any goroutine, whenever a server shows by an early 200 that a long copy goes on.
	KeepWaiting(header http.Header)
}

var errAbandoned = errors.New("baton: the write's sender has hung up")

// Forward is RoundTrip for a proxy. Each request that it makes for the sender bears the sender's own signature, or none.
// The client's key only fetches routes, and the rest of a download that a server has begun.
func (c *Client) Forward(r *http.Request, from Sender) (*http.Response, error) {
	return c.serve(r, from)
}

// Voucher returns what a proxy needs to tell the servers' logs of its senders.
func (c *Client) Voucher() *extension.Voucher {
	return extension.NewVoucher(c.options.AccessKey, c.options.SecretKey)
}

type suggestedKey struct{}

// SuggestionFor returns the extension.PushHeader of an upload's reservation, if a request is the first attempt at that upload,
// and goes to the server that gave it.
func SuggestionFor(r *http.Request) string {
	suggested, _ := r.Context().Value(suggestedKey{}).(string)
	return suggested
}

// ErrKeyRefused means that the client's key may not read the routes of every bucket.
var ErrKeyRefused = errors.New("the key is wrong, or may not read every bucket's routes")

// ErrKeyTooStrong means that the client's key may read files, which a proxy's must not.
var ErrKeyTooStrong = errors.New("the key may read every bucket's files, and a gateway's must read none")

// CheckGatewayKey asks a server whether the client's key is fit for Forward, and for nothing more.
// Any error but ErrKeyRefused and ErrKeyTooStrong leaves open whether the key can read files.
func (c *Client) CheckGatewayKey(ctx context.Context) error {
	lists, err := c.mayGetAnyBucket(ctx, "")
	if err != nil {
		return err
	} else if lists {
		return ErrKeyTooStrong
	}
	// This answer takes the control plane, without which a gateway must still start.
	if readsRoutes, err := c.mayGetAnyBucket(ctx, extension.RoutesParam); err == nil && !readsRoutes {
		return ErrKeyRefused
	}
	return nil
}

// mayGetAnyBucket asks for a bucket that cannot exist. Only a key with a right to every bucket is told so.
func (c *Client) mayGetAnyBucket(ctx context.Context, query string) (bool, error) {
	k, err := c.ownCall(ctx, http.MethodGet, "/-", query, nil)
	if err != nil {
		return false, err
	}
	response, err := k.run()
	if err != nil {
		return false, err
	}
	_ = response.Body.Close()
	if response.StatusCode >= http.StatusInternalServerError {
		return false, errors.New("baton: the server answered " + response.Status)
	}
	return response.StatusCode != http.StatusForbidden, nil
}

// placeForwarded gives a forwarded write its place among its sender's writes (rule P1). That is a reservation which
// came in time, or else the date of the write's arrival. It returns a response only if that ends the write.
func (k *call) placeForwarded(state *writeState) (*http.Response, error) {
	if !state.unreserved && !k.placedBySender() {
		if refusal, err := k.reserveByHead(state); refusal != nil || err != nil {
			return refusal, err
		}
	}
	if state.token == "" && k.dated.IsZero() {
		if err := k.date(); err != nil {
			return nil, err
		}
	}
	if state.token != "" {
		if err := k.sender.AwaitTurn(); err != nil {
			return nil, err
		}
	}
	if k.sender.HungUp() {
		return nil, errAbandoned
	}
	return nil, nil
}

// placedBySender reports whether a write has come with a place that a proxy must leave as it is.
func (k *call) placedBySender() bool {
	return k.request.Header[extension.OnceHeader] != nil || k.request.Header[extension.TimeHeader] != nil
}

// reserveByHead asks a server, under the write's own signature, how the write may be sent.
func (k *call) reserveByHead(state *writeState) (*http.Response, error) {
	reserving, err := k.reservingByHead()
	if err != nil {
		return nil, err
	}
	response, server, err := reserving.run(k.request.Context())
	if err == nil && response.StatusCode == http.StatusOK && k.keepBody() && k.query.Has(extension.DeleteParam) {
		_ = response.Body.Close()
		reserving.body, reserving.length = k.request.GetBody, k.request.ContentLength
		reserving.header = reserving.header.Clone() // a hedge may still be reading it
		reserving.header.Set(extension.SoleHeader, "true")
		response, server, err = reserving.run(k.request.Context())
	}
	if err != nil || extension.AnswersTheWrite(response.StatusCode, response.Header) {
		return response, err
	}
	_ = response.Body.Close()
	if admitted := response.Header[extension.AdmittedHeader]; admitted != nil {
		k.request.Header[extension.AdmittedHeader], reserving.header[extension.AdmittedHeader] = admitted, admitted
	}
	inTime := extension.InTime(k.sender.Waited())
	switch {
	case response.StatusCode == http.StatusNotImplemented:
		return nil, k.awaitDocument()
	case response.StatusCode/100 == 4 && hasBody(k.request) && k.request.Header["Expect"] == nil:
		k.request.Header.Set("Expect", "100-continue") // so that a stranger's body is not even passed on
	case response.StatusCode != http.StatusOK:
	case response.Header[extension.RepeatableHeader] != nil:
		if k.request.Header[extension.CallHeader] == nil { // the signature may cover the sender's own
			k.request.Header.Set(extension.CallHeader, response.Header.Get(extension.RepeatableHeader))
			k.repeatable = replayable(k.request)
		}
		if hasBody(k.request) {
			return nil, k.awaitDocument()
		}
		k.adoptDate(response, server)
	case response.Header[extension.ReservationHeader] == nil:
	case !state.sendersOwn && !replayable(k.request) && !k.mayHaveTail(response):
		// Any conditional write during the upload would end its reservation. With a date it outlasts those.
	case state.sendersOwn || k.removesByID() || inTime:
		k.adoptReservation(state, reserving, response, server)
		// The date is for the keys whose reservations are passed, or for the tags that a late reservation would pass.
		if !state.sendersOwn && (k.query.Has(extension.DeleteParam) || k.removesByID() && !inTime) {
			k.request.Header.Set(extension.TimeHeader, backdated(response.Header.Get(extension.TimeHeader), k.sender.Waited()))
		}
	}
	return nil, nil
}

// removesByID reports whether a write names the one version that it can affect, so that it undoes no save however late it is.
func (k *call) removesByID() bool {
	version := k.query.Get(versionParam)
	return k.request.Method == http.MethodDelete && k.reservable() && version != "" && version != "null"
}

// awaitDocument waits for the body of a write that is no upload, so that the write dates from its last byte.
func (k *call) awaitDocument() error {
	if !hasBody(k.request) || k.isForm() || k.reservable() && k.request.Method == http.MethodPut {
		return nil // its tail has that date
	}
	if k.request.GetBody == nil {
		_, err := k.sender.Lead()
		return err
	}
	body, err := k.request.GetBody()
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, body)
	return errors.Join(err, body.Close())
}

// reservingByHead asks for a reservation under the write's signature. By its method and query the request is a
// reservation to any server, so none can take it for the write.
func (k *call) reservingByHead() (reserving, error) {
	write := k.request
	r := reserving{
		client: k.client, sender: k.sender, header: write.Header.Clone(), began: time.Now(),
		host: write.Host, path: write.URL.Path, rawPath: write.URL.RawPath,
		query: strings.TrimPrefix(write.URL.RawQuery+"&"+extension.ReserveParam, "&"),
	}
	r.header.Set(extension.CallHeader, rand.Text())
	k.dropExpect(r.header)
	k.offerToRepeat(r.header)
	if !k.isForm() {
		r.header.Set(extension.SignedAsHeader, url.Values{
			"method":            {write.Method},
			"content-length":    write.Header["Content-Length"],
			"transfer-encoding": write.TransferEncoding,
		}.Encode())
		return r, nil
	}
	lead, err := k.sender.Lead() // a form's signature is among its fields
	r.body = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(lead)), nil }
	r.length = int64(len(lead))
	return r, err
}

func (k *call) isForm() bool {
	return k.request.Method == http.MethodPost && len(k.query) == 0 && hasBody(k.request)
}

// keepBody makes a forwarded write's body one that can be sent again. It reports whether there is such a body.
func (k *call) keepBody() bool {
	open := k.sender.KeepBody()
	if open == nil {
		return false
	}
	body, err := open()
	if err != nil {
		return false
	}
	closeBody(k.request)
	k.request.Body, k.request.GetBody = body, open
	k.dropExpect(k.request.Header)
	return true
}

// dropExpect saves the round trip of a 100 Continue, if the signature allows.
func (k *call) dropExpect(h http.Header) {
	if h["Expect"] != nil && !sigv4.Covers(h, k.query, "expect") {
		delete(h, "Expect")
	}
}

// backdated returns the cluster's time at which a forwarded write arrived, given the time in a server's response.
func backdated(now string, waited time.Duration) string {
	nanoseconds, _ := strconv.ParseInt(now, 10, 64) // without a time, the write counts as held up
	return strconv.FormatInt(nanoseconds-int64(waited), 10)
}
