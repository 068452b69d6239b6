package wire

import "fmt"

func (s Status) String() string {
	names := [...]string{
		OK: "ok", Redirect: "redirect", BelowMark: "below the mark", BelowPromise: "below a promise", NoRoute: "no such route",
		NotReady: "not ready", Absent: "absent", Exists: "exists", Full: "full", NotLeader: "not the controller",
		Conflict: "conflict", Failed: "failed", Crowded: "crowded", Overloaded: "overloaded", Awaited: "awaited",
	}
	if int(s) < len(names) {
		return names[s]
	}
	return fmt.Sprintf("status %d", uint8(s))
}
