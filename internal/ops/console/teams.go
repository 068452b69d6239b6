package console

import (
	"net/http"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// serveTeams adds the calls that docs/reference/api.md promises to services. The console's others may change with any release.
func (c *Console) serveTeams(mux *http.ServeMux) {
	mux.Handle("GET /api/v1/usage", c.allow(config.Watch, func(w http.ResponseWriter, r *http.Request, v visitor) {
		usage, err := v.Usage(r.URL.Query().Get("bucket"))
		relay(w, usage, err)
	}))
	mux.Handle("GET /api/v1/top", c.allow(config.Watch, getTop))
	mux.Handle("GET /api/v1/trace", c.allow(config.Watch, getTrace))
	mux.Handle("PUT /api/v1/quotas/{bucket}", c.allow(config.ManageTeams, taking(func(r *http.Request, v visitor, limits quotaForm) (*api.Quota, error) {
		return v.SetQuota(api.SetQuota{Bucket: r.PathValue("bucket"), Bytes: limits.MaxBytes, Files: limits.MaxFiles})
	})))
	setLimit := taking(func(r *http.Request, v visitor, form limitForm) (*api.Limit, error) {
		return v.SetLimit(api.SetLimit{Bucket: r.PathValue("bucket"), Calls: form.Calls, Bytes: form.Bytes})
	})
	mux.Handle("PUT /api/v1/limits/{bucket}", c.allow(config.ManageTeams, setLimit))
	mux.Handle("GET /api/v1/keys", c.allow(config.ManageTeams, func(w http.ResponseWriter, r *http.Request, v visitor) {
		keys, err := v.Keys(api.KeysQuery{Name: r.URL.Query().Get("name"), Bucket: r.URL.Query().Get("bucket")})
		relay(w, keys, err)
	}))
	createKey := taking(func(_ *http.Request, v visitor, order api.CreateKey) (*admin.NewKey, error) {
		return admin.Teams{Client: v.Client, Secret: c.secret}.CreateKey(order)
	})
	mux.Handle("POST /api/v1/keys", c.allow(config.ManageTeams, func(w http.ResponseWriter, r *http.Request, v visitor) {
		if c.secretHolds(w) {
			createKey(w, r, v)
		}
	}))
	mux.Handle("DELETE /api/v1/keys/{key}", c.allow(config.ManageTeams, func(w http.ResponseWriter, r *http.Request, v visitor) {
		revoked, err := v.RevokeKey(r.PathValue("key"))
		if err == nil && !revoked.Everywhere {
			answer(w, http.StatusAccepted, revoked)
			return
		}
		relay(w, revoked, err)
	}))
	revokeExpired := func(w http.ResponseWriter, _ *http.Request, v visitor) {
		revoked, err := v.RevokeExpired()
		relay(w, revoked, err)
	}
	mux.Handle("DELETE /api/v1/keys/expired", c.allow(config.ManageTeams, revokeExpired))
	mux.Handle("GET /api/v1/export", c.allow(config.ManageTeams, func(w http.ResponseWriter, _ *http.Request, v visitor) {
		export, err := admin.Teams{Client: v.Client, Secret: c.secret, HasNewest: c.HasNewestSecret}.Export()
		relay(w, export, err)
	}))
}

type quotaForm struct {
	MaxBytes *int64 `json:"max_bytes"`
	MaxFiles *int64 `json:"max_files"`
}

type limitForm struct {
	Calls *int64 `json:"calls"`
	Bytes *int64 `json:"bytes"`
}

// taking serves a call whose body is a Form.
func taking[Form, Result any](do func(*http.Request, visitor, Form) (Result, error)) call {
	return func(w http.ResponseWriter, r *http.Request, v visitor) {
		form, ok := receive[Form](w, r, v)
		if !ok {
			return
		}
		result, err := do(r, v, form)
		relay(w, result, err)
	}
}
