package console

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
)

const (
	maxBodyBytes     = 16 << 10
	maxKeyOrderBytes = 128 << 10 // for as many buckets as a key may name
	shownRoutes      = 256
	suggestedBuckets = 20
)

func decode[T any](r *http.Request) (value T, err error) {
	decoder := json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&value)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok { // its own words name Go's types
		err = fmt.Errorf("this form cannot take the %s", wrong.Value)
	}
	return value, err
}

func answer[T any](w http.ResponseWriter, status int, value T) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // if the browser has gone, there is nobody to tell
}

func fail(w http.ResponseWriter, status int, err error) {
	answer(w, status, map[string]string{"error": err.Error()})
}

// relay passes on what the controller has said.
func relay[T any](w http.ResponseWriter, value T, err error) {
	switch {
	case errors.As(err, new(admin.Refusal)):
		fail(w, http.StatusBadRequest, errors.New(inFormsWords(err.Error())))
	case err != nil:
		fail(w, http.StatusBadGateway, err)
	default:
		answer(w, http.StatusOK, value)
	}
}

func getBuckets(w http.ResponseWriter, r *http.Request, operator visitor) {
	names, err := operator.BucketNames(r.URL.Query().Get("prefix"), suggestedBuckets)
	relay(w, names, err)
}

func getRoutes(w http.ResponseWriter, r *http.Request, operator visitor) {
	bucket := r.URL.Query().Get("bucket")
	if bucket == "" {
		fail(w, http.StatusBadRequest, errors.New("name a bucket"))
		return
	}
	routes, err := operator.Routes(bucket)
	relay(w, struct {
		Total  int         `json:"total"`
		Routes []api.Route `json:"routes"`
	}{len(routes), routes[:min(len(routes), shownRoutes)]}, err)
}

func getUsage(w http.ResponseWriter, r *http.Request, operator visitor) {
	bucket := r.URL.Query().Get("bucket")
	if bucket == "" {
		fail(w, http.StatusBadRequest, errors.New("name a bucket"))
		return
	}
	usage, err := operator.Usage(bucket)
	relay(w, usage, err)
}
