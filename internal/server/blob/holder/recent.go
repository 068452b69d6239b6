package holder

// recent has at least the last limit keys that were added, and at most twice as many.
type recent[K comparable] struct {
	limit        int
	newer, older map[K]struct{}
}

func (r *recent[K]) add(key K) {
	if r.newer == nil || len(r.newer) >= r.limit {
		r.older, r.newer = r.newer, map[K]struct{}{}
	}
	r.newer[key] = struct{}{}
}

func (r *recent[K]) remove(key K) {
	delete(r.newer, key)
	delete(r.older, key)
}

func (r *recent[K]) has(key K) bool {
	if _, found := r.newer[key]; found {
		return true
	}
	_, found := r.older[key]
	return found
}
