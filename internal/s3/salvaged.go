package s3

import (
	"strconv"

	"baton.example/baton/client/shared/extension"
)

// tellSalvages must follow the read that it speaks for, so that it knows of every salvage which that has met.
func (q *request) tellSalvages() {
	var mark uint64
	for s := range q.handler.Backend.Config().Servers() {
		if s.WrittenOff {
			mark += uint64(s.Lost)
		}
	}
	if mark != 0 {
		q.set(extension.SalvagedHeader, strconv.FormatUint(mark, 10))
	}
}
