package wire

//msgp:vartuple Many

// MostKeys bounds the requests in a Many.
const MostKeys = 64

// Many is several queries that wait for no turn, or several commits of plain tombstones, under one window of one route.
// It is from format 7. Each is taken as if it had come alone. If one is refused for its route, that is the answer to all.
// Otherwise the reply's Many has an answer for each, unless those would be too large. Then it has none.
type Many struct {
	Queries []*Query
	Commits []*Commit
}

// Each returns the requests that a request stands for.
func (r *Request) Each() (each []*Request) {
	if r.Many == nil {
		return []*Request{r}
	}
	for _, q := range r.Many.Queries {
		each = append(each, &Request{From: r.From, Left: r.Left, Query: q})
	}
	for _, c := range r.Many.Commits {
		each = append(each, &Request{From: r.From, Left: r.Left, Commit: c})
	}
	return each
}
