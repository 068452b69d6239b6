package remote

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/url"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/api"
)

// Pass runs a pass of Baton's change feed.
func (s *Store) Pass(ctx context.Context, pass api.Pass) (*api.Passed, error) {
	return postJSON[api.Passed](ctx, s, extension.ChangesParam, pass)
}

// Resync lists a page of a range that a pass has named.
func (s *Store) Resync(ctx context.Context, resync api.Resync) (*api.Resynced, error) {
	return postJSON[api.Resynced](ctx, s, extension.ResyncParam, resync)
}

func postJSON[Answer any](ctx context.Context, s *Store, param string, request any) (*Answer, error) {
	return askJSON[Answer](ctx, s, Call{Method: http.MethodPost, Query: url.Values{param: {""}}}, request)
}

// askJSON gives a call its body.
func askJSON[Answer any](ctx context.Context, s *Store, call Call, request any) (answer *Answer, _ error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	call.Body = bytes.NewReader(body)
	err = s.retry(ctx, call, func(r *http.Response) error {
		defer r.Body.Close()
		answer = new(Answer)
		return json.NewDecoder(r.Body).Decode(answer)
	})
	return answer, err
}
