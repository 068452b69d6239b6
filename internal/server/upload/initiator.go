package upload

import (
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
)

// To end an upload destroys parts: all of them in an Abort, and in a Complete those that it leaves out.
// So a key that may destroy nothing ends only the uploads that it has begun.

// initiatorHeader is among the headers of an upload's record, from format 6. No user can write or see it.
const initiatorHeader = record.FirstInternal + "initiator"

func initiatorOf(c access.Caller) record.Header {
	if c.Key == nil {
		return record.Header{Name: initiatorHeader}
	}
	return record.Header{Name: initiatorHeader, Value: c.Key.ID.String()}
}

func isInitiator(h record.Header) bool { return h.Name == initiatorHeader }

func withInitiator(headers []record.Header, c access.Caller) []record.Header {
	return append(slices.Clip(headers), initiatorOf(c))
}

// usersHeaders returns those that an upload was created with.
func usersHeaders(stored []record.Header) []record.Header {
	return slices.DeleteFunc(slices.Clone(stored), isInitiator)
}

func (m *multipart) checkAbort(state *record.Record) error {
	if !m.MayDestroy() && !slices.Contains(state.Meta.Headers, initiatorOf(m.Caller)) {
		return access.ErrNoDestroy
	}
	return nil
}

// checkComplete lets an upload from before format 6 pass, or its own key could not finish it.
func (m *multipart) checkComplete(state *record.Record) error {
	if !slices.ContainsFunc(state.Meta.Headers, isInitiator) {
		return nil
	}
	return m.checkAbort(state)
}
