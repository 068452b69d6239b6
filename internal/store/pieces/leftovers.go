package pieces

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// leftoversName is the file in which a run that stops in good order lists the free pages that may still have old bytes.
// It holds an XXH64 of the rest, and then a leftovers. It is void once the next run has logged its start,
// which comes before that run writes any piece. Without a valid one, a start must punch every free page.
const leftoversName = "unerased"

// saveLeftovers runs once the tasks have ended. Failing costs only time, so it is no error.
func (v *volume) saveLeftovers() {
	v.mu.Lock()
	s := &v.space
	if !errors.Is(v.err, ErrClosed) || !s.started || s.strays.owed || v.faulted || len(s.left) > 4*s.limit {
		v.mu.Unlock()
		return
	}
	l := leftovers{v.runs.Current(), v.state.Applied, v.state.Used, slices.Concat(s.warm.byStart.Items(), s.busy.byStart.Items(), s.left)}
	v.mu.Unlock()
	body := encode(&l)
	err := v.data.sync(v.rt) // the pages that are not listed must stay erased
	if err == nil {
		err = createFile(v.dir, leftoversName, append(binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(body)), body...))
	}
	if err != nil {
		v.log.Warn("cannot note what is left to erase, so the next start punches all free space", "error", err)
	}
}

// loadLeftovers reports false unless the disk, now recovered, is just as the run that listed them left it.
func (v *volume) loadLeftovers() ([]extent, bool) {
	var b []byte
	err := v.watched(func() error {
		f, err := v.dir.Open(leftoversName)
		if err != nil {
			return err
		}
		size, err := f.Size()
		if err == nil {
			b = make([]byte, size)
			_, err = f.ReadAt(b, 0)
		}
		return errors.Join(err, f.Close(), v.dir.Remove(leftoversName))
	})
	var l leftovers
	if err != nil || len(b) < 8 || binary.LittleEndian.Uint64(b) != xxhash.Sum64(b[8:]) || decode(b[8:], &l) != nil {
		return nil, false
	}
	return l.Extents, len(v.runs) > 0 && l.Run == v.runs.Current() && l.Applied == v.state.Applied && l.Used == v.state.Used
}

// eraseLeftovers punches those of the last run's pages that are still free. It goes by the index, so a wrong list could harm no piece.
func (v *volume) eraseLeftovers(within extent) error {
	for _, e := range v.space.left {
		if from, to := max(e.Start, within.Start), min(e.end(), within.end()); from < to {
			if err := v.eraseStrays(extent{from, to - from}); err != nil {
				return err
			}
		}
	}
	return nil
}
