package config

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"baton.example/baton/internal/proto/record"
)

func TestHalvesInheritAllButIDSpanAndBirth(t *testing.T) {
	before := sample(t)
	parent, last := before.Route(1), before.LastRoute
	c, changed, err := before.Apply((&Delta{Split: []RouteID{1}}).Encode())
	if err != nil || !slices.Equal(changed, []RouteID{1, last + 1, last + 2}) || c.Route(1) != nil {
		t.Fatalf("changed %v, parent %v, error %v", changed, c.Route(1), err)
	}
	for i, span := range []record.Span{{Bucket: 1, To: 1<<63 - 1}, {Bucket: 1, From: 1 << 63, To: 1<<64 - 1}} {
		want := *parent
		want.ID, want.Span, want.Born = last+1+RouteID(i), span, c.Version
		if got := c.RoutesIn(parent.Span)[i]; !reflect.DeepEqual(*got, want) {
			t.Errorf("got %+v, want %+v", *got, want)
		}
	}
}

func TestEveryKeyHasItsRouteUpToTheBound(t *testing.T) {
	c := sample(t)
	for len(c.Bucket(1).Routes) < MaxBucketRoutes {
		routes := c.RoutesIn(record.Span{Bucket: 1, To: 1<<64 - 1})
		r := routes[slices.IndexFunc(routes, (*Route).CanSplit)]
		c = apply(t, c, Delta{Split: []RouteID{r.ID}})
		for i := range 50 {
			if k := (record.Key{Bucket: 1, Name: fmt.Sprint(c.Version, i)}); !c.RouteOf(k).Span.Has(k) {
				t.Fatalf("%v went to %v", k, c.RouteOf(k).Span)
			}
		}
	}
	if _, err := Decode(c.Encode()); err != nil {
		t.Error(err)
	}
	for _, ref := range c.Bucket(1).Routes {
		if _, _, err := c.Apply((&Delta{Split: []RouteID{ref.ID}}).Encode()); err == nil {
			t.Fatal("split past the bound")
		}
	}
}
