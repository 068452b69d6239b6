package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// longestSpan is within the server's WriteTimeout.
const longestSpan = 30 * time.Second

// seesKeys is true of those who may use `baton locate` and `baton audit`, which name files too.
func (v visitor) seesKeys() bool { return v.may(config.Operate) == nil }

// activityQuery reads the parameters of top and trace. span is zero unless "for" is given. If it returns false, it has answered.
func activityQuery(w http.ResponseWriter, r *http.Request, v visitor) (q api.ActivityQuery, span time.Duration, ok bool) {
	params := r.URL.Query()
	rows, badRows := strconv.Atoi(cmp.Or(params.Get("rows"), strconv.Itoa(api.DefaultRows)))
	over, badOver := time.ParseDuration(cmp.Or(params.Get("over"), "0"))
	span, badSpan := time.ParseDuration(cmp.Or(params.Get("for"), "0"))
	switch {
	case badRows != nil:
		fail(w, http.StatusBadRequest, errors.New("rows must be a whole number"))
	case badOver != nil:
		fail(w, http.StatusBadRequest, errors.New("over must be a duration, such as 100ms"))
	case badSpan != nil || params.Has("for") && span <= 0 || span > longestSpan:
		fail(w, http.StatusBadRequest, fmt.Errorf("for must be a duration of up to %v", longestSpan))
	default:
		ok = true
	}
	return api.ActivityQuery{Rows: rows, Keys: v.seesKeys(), Bucket: params.Get("bucket"), Over: over}, span, ok
}

func getTop(w http.ResponseWriter, r *http.Request, v visitor) {
	if q, span, ok := activityQuery(w, r, v); ok {
		top, err := v.Top(r.Context(), q, cmp.Or(span, 10*time.Second))
		relay(w, top, err)
	}
}

// gapsHeader says what a trace lacks, since its body is only a list.
const gapsHeader = "Baton-Gaps"

func getTrace(w http.ResponseWriter, r *http.Request, v visitor) {
	q, span, ok := activityQuery(w, r, v)
	if !ok {
		return
	}
	calls, gaps := []api.TracedCall{}, ""
	var err error
	if span == 0 {
		calls, gaps, err = v.Trace(q)
	} else {
		ctx, cancel := context.WithTimeout(r.Context(), span)
		defer cancel()
		err = v.FollowCalls(ctx, q, func(batch []api.TracedCall, lacks string) error {
			room := api.MaxRows - len(calls)
			if len(batch) > room {
				batch, lacks = batch[:room], fmt.Sprint("calls are left out after the first ", api.MaxRows)
			}
			calls, gaps = append(calls, batch...), cmp.Or(lacks, gaps)
			return nil
		})
	}
	if gaps != "" {
		w.Header().Set(gapsHeader, gaps)
	}
	relay(w, calls, err)
}
