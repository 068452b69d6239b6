package api

// CommandDrainDir takes a DrainDir, and answers with a Moved. It is apart from CommandDrain, since a controller that
// does not know the field Dir would drain the whole server.
const CommandDrainDir = "drain-dir"

// DrainDir retires one of a server's further disks.
type DrainDir struct {
	Order
	Server string `json:"server"`
	Dir    string `json:"dir"`
}

// Arguments implements Logged.
func (d DrainDir) Arguments() (string, bool) { return d.withStart(d.Server + flagText("dir", d.Dir)) }
