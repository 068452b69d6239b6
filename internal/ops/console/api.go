package console

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"baton.example/baton/internal/ops/admin"
)

const (
	maxBodyBytes     = 16 << 10
	shownRoutes      = 256
	suggestedBuckets = 20
	// An overview is cached for restFactor times as long as it took to make, which bounds the load that the console puts on the
	// controller.
	restFactor = 4
)

func decode[T any](r *http.Request) (value T, err error) {
	decoder := json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&value)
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
		fail(w, http.StatusBadRequest, err)
	case err != nil:
		fail(w, http.StatusBadGateway, err)
	default:
		answer(w, http.StatusOK, value)
	}
}

// overviewCache lets any number of open pages share one request to the controller.
type overviewCache struct {
	mu    sync.Mutex
	value *admin.Overview
	err   error
	until time.Time
}

func (c *Console) getOverview(w http.ResponseWriter, _ *http.Request, _ *admin.Client) {
	value, err := c.overview.get(c.operator)
	relay(w, value, err)
}

func (o *overviewCache) get(operator *admin.Client) (*admin.Overview, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if began := time.Now(); began.After(o.until) {
		o.value, o.err = operator.Overview()
		o.until = time.Now().Add(min(max(restFactor*time.Since(began), 200*time.Millisecond), 2*time.Second))
	}
	return o.value, o.err
}

func getBuckets(w http.ResponseWriter, r *http.Request, operator *admin.Client) {
	names, err := operator.BucketNames(r.URL.Query().Get("prefix"), suggestedBuckets)
	relay(w, names, err)
}

func getRoutes(w http.ResponseWriter, r *http.Request, operator *admin.Client) {
	bucket := r.URL.Query().Get("bucket")
	if bucket == "" {
		fail(w, http.StatusBadRequest, errors.New("name a bucket"))
		return
	}
	routes, err := operator.Routes(bucket)
	relay(w, struct {
		Total  int           `json:"total"`
		Routes []admin.Route `json:"routes"`
	}{len(routes), routes[:min(len(routes), shownRoutes)]}, err)
}

// moveForm is a move with its durations as they were typed.
type moveForm struct {
	admin.Move
	In  string `json:"in"`
	For string `json:"for"`
}

func (f moveForm) parse() (m admin.Move, err error) {
	m = f.Move
	if m.In, err = time.ParseDuration(strings.TrimSpace(f.In)); err != nil {
		return m, fmt.Errorf("the start must be a duration such as 30s or 2h15m, not %q", f.In)
	}
	loan := strings.TrimSpace(f.For)
	if m.For, err = time.ParseDuration(cmp.Or(loan, "0")); err != nil || loan != "" && m.For == 0 {
		return m, fmt.Errorf("a loan's length must be a duration such as 10m, not %q", f.For)
	}
	return m, m.Check()
}

func move(w http.ResponseWriter, r *http.Request, operator *admin.Client) {
	form, err := decode[moveForm](r)
	if err == nil {
		form.Move, err = form.parse()
	}
	if err != nil {
		fail(w, http.StatusBadRequest, err)
		return
	}
	moved, err := operator.Move(form.Move)
	relay(w, moved, err)
}

func cancel(w http.ResponseWriter, r *http.Request, operator *admin.Client) {
	order, err := decode[admin.Cancel](r)
	if err != nil {
		fail(w, http.StatusBadRequest, err)
		return
	}
	cancelled, err := operator.Cancel(order.Plan)
	relay(w, cancelled, err)
}
