package api

// Erasing says where deleted files may outlast erase-within.
type Erasing struct {
	// Routes counts those whose floors are too old. They keep deleted names, and their former owners keep records.
	Routes int `json:"late_routes"`
	// Servers names those that are up and have not erased in time what they dropped, or that keep a damaged store.
	Servers []string `json:"late_servers,omitempty"`
}

// Late reports whether anything is.
func (e Erasing) Late() bool { return e.Routes > 0 || len(e.Servers) > 0 }
