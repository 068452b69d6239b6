package config

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/proto/format"
)

// full returns a config in which every field is set. A new field needs a change here.
func full(t *testing.T) *Config {
	kept, revoked := KeyID{Born: 1, Token: 1}, KeyID{Born: 1, Token: 2}
	c := apply(t, new(Config), Delta{
		Format: format.Newest, Cluster: ClusterID{Random: 1}, Controls: []string{"c1"},
		CreateKeys: []Key{{ID: kept, Name: "kept"}, {ID: revoked}}, RevokeKeys: []KeyID{revoked},
	})
	c = apply(t, c, history()...)
	d := Delta{
		Boots:        []Boot{{Name: "s5", Domains: []string{"example.com"}}},
		CreateGroups: []NewGroup{{Holders: []ServerID{1, 2, 3}}}, OpenEra: 1, Redeploy: &Redeploy{},
		Calendar: &CalendarStep{Now: 1},
		Spend:    []Token{1}, Calls: []BucketCall{CallOn("a", 1)}, Changes: []Change{{Order: "an order"}},
		Site: &SiteChange{true, Following{Point{2, 3, Hash{4}, 5}, 6, 7, true, true, 0}, 0, nil},
	}
	d.ChangeOptions(c.Bucket(1), ItsCORS, func(o *Options) { o.CORS = []CORSRule{{ID: "rule"}} })
	c = apply(t, c, d)
	c.forgotRevoked = true // which takes more revocations than a test has time for
	c.Encrypted = true
	return c
}

// fieldsOf returns each field by name. A tree is given by its content, since its shape may differ.
func fieldsOf(t *testing.T, c *Config) map[string]any {
	fields := map[string]any{}
	for _, f := range reflect.VisibleFields(reflect.TypeFor[Config]()) {
		if f.Anonymous {
			continue
		}
		at := reflect.NewAt(f.Type, reflect.ValueOf(c).Elem().FieldByIndex(f.Index).Addr().UnsafePointer())
		fields[f.Name] = at.Elem().Interface()
		if m, ok := at.Interface().(msgp.Marshaler); ok {
			encoded, err := m.MarshalMsg(nil)
			if err != nil {
				t.Fatal(err)
			}
			fields[f.Name] = encoded
		} else if values := at.MethodByName("Values"); values.IsValid() {
			fields[f.Name] = values.Call(nil)[0].Interface()
		}
	}
	return fields
}

func TestNoFieldIsLostByAChangeOrASnapshot(t *testing.T) {
	c := full(t)
	decoded, err := Decode(c.Encode())
	if err != nil {
		t.Fatal(err)
	}
	next := apply(t, c, Delta{})
	if next.earlier.Len() != c.earlier.Len()+1 {
		t.Errorf("%d earlier versions have become %d", c.earlier.Len(), next.earlier.Len())
	}
	next.Version, next.Hash, next.earlier = c.Version, c.Hash, c.earlier
	empty, afterChange, afterSnapshot := fieldsOf(t, new(Config)), fieldsOf(t, next), fieldsOf(t, decoded)
	for name, want := range fieldsOf(t, c) {
		switch {
		case reflect.DeepEqual(empty[name], want):
			t.Errorf("the function full does not set %s", name)
		case !reflect.DeepEqual(afterChange[name], want):
			t.Errorf("an empty delta turns %s from %v into %v", name, want, afterChange[name])
		case !reflect.DeepEqual(afterSnapshot[name], want):
			t.Errorf("a snapshot turns %s from %v into %v", name, want, afterSnapshot[name])
		}
	}
}

// fill sets every number, flag and text that v leads to, and gives each list one element.
func fill(v reflect.Value) {
	switch kind := v.Kind(); {
	case !v.CanSet():
	case v.CanInt():
		v.SetInt(99)
	case v.CanUint():
		v.SetUint(99)
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.String:
		v.SetString("text")
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case kind == reflect.Struct:
		for _, field := range v.Fields() {
			fill(field)
		}
	}
}

func TestApplyIgnoresNoPartOfADelta(t *testing.T) {
	c := full(t)
	before := c.Encode()
	for part := range reflect.TypeFor[Delta]().Fields() {
		if part.Name == "SettledAt" { // it only qualifies Settle
			continue
		}
		var d Delta
		fill(reflect.ValueOf(&d).Elem().FieldByIndex(part.Index))
		next, _, err := c.Apply(d.Encode())
		if !bytes.Equal(c.Encode(), before) {
			t.Fatalf("Delta.%s has changed the older config", part.Name)
		}
		if err != nil {
			continue
		}
		next.Version, next.Hash, next.earlier = c.Version, c.Hash, c.earlier
		if bytes.Equal(next.Encode(), before) {
			t.Errorf("Delta.%s is neither refused nor carried out", part.Name)
		}
	}
}
