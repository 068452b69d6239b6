package wire

import (
	"reflect"
	"strings"
	"testing"
)

func TestEveryPointerOfARequestHasItsKindAndRow(t *testing.T) {
	seen := map[Kind]bool{KindUnknown: true}
	for field := range reflect.TypeFor[Request]().Fields() {
		if field.Type.Kind() != reflect.Pointer {
			continue
		}
		var req Request
		reflect.ValueOf(&req).Elem().FieldByIndex(field.Index).Set(reflect.New(field.Type.Elem()))
		if got := req.Kind().String(); got != field.Name {
			t.Errorf("a request with %s set is of the kind %q", field.Name, got)
		}
		seen[req.Kind()] = true
	}
	if len(seen) != int(kindCount) {
		t.Errorf("requests have %d of the %d kinds", len(seen), kindCount)
	}
}

func TestAMuxAnswersOnlyTheKindsThatItWasGiven(t *testing.T) {
	var m Mux
	m.On(KindPing, func(*Request) *Reply { return &Reply{Problem: "inner"} })
	m.Wrap(KindPing, func(next Handler, req *Request) *Reply { return &Reply{Problem: "outer " + next(req).Problem} })
	if got := m.Handle(&Request{Ping: &Ping{}}).Problem; got != "outer inner" {
		t.Errorf("a ping is answered by %q", got)
	}
	for name, req := range map[string]*Request{"Query": {Query: &Query{}}, "unknown": {}} {
		if reply := m.Handle(req); reply.Status != Failed || !strings.Contains(reply.Problem, name) {
			t.Errorf("%s is answered with %v %q", name, reply.Status, reply.Problem)
		}
	}
}
