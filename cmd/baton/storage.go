package main

import (
	"fmt"
	"io"
	"time"

	"baton.example/baton/internal/proto/api"
)

// showStorage says what the files take, what coding has yet to do, and how safe they are.
func showStorage(w io.Writer, s api.Storage) {
	fmt.Fprintf(w, "Stored:\t%s for %s of files", byteCount(s.StoredBytes), byteCount(s.FileBytes))
	if s.FileBytes > 0 {
		fmt.Fprintf(w, ", or %.2f for each byte", float64(s.StoredBytes)/float64(s.FileBytes))
	}
	fmt.Fprintf(w, "\nCoding:\t%s", s.Code)
	if s.WhyCopies != "" {
		fmt.Fprintf(w, ", since %s", s.WhyCopies)
	}
	if s.Code != "none" || s.CodedBytes > 0 {
		fmt.Fprintf(w, "; %s coded, and a backlog of %s", byteCount(s.CodedBytes), byteCount(s.BacklogBytes))
	}
	if s.PausedGroups > 0 {
		fmt.Fprintf(w, "; paused in %s on too few servers, hosts or zones", plural(s.PausedGroups, "group"))
	}
	fmt.Fprintf(w, "\nMargin:\tthe weakest file %s", marginText(s.FailuresTolerated))
	if coded := s.CodedFailuresTolerated; coded != nil && *coded != s.FailuresTolerated {
		fmt.Fprintf(w, "; the weakest coded one %s", marginText(*coded))
	}
	fmt.Fprintln(w)
	switch r := s.Repair; {
	case r.BytesPerSecond > 0:
		fmt.Fprintf(w, "Repair:\t%s left, at %s/s: about %v\n", byteCount(r.BytesLeft), byteCount(r.BytesPerSecond), r.TimeLeft.Round(time.Second))
	case r.BytesLeft > 0:
		fmt.Fprintf(w, "Repair:\t%s left\n", byteCount(r.BytesLeft))
	}
}

func marginText(failures int) string {
	if failures < 0 {
		return "cannot be read now"
	}
	return "can lose " + plural(failures, "more server")
}
