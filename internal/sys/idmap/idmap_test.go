package idmap

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEveryForkAgreesWithItsModel(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	forks, models := []Map[uint64, int]{{}}, []map[uint64]*int{{}}
	for range 200 {
		parent, width := random.IntN(len(forks)), []int{1, 5, 6, 11, 64}[random.IntN(5)]
		m, model := forks[parent].Fork(), maps.Clone(models[parent])
		for range 40 {
			id, value := random.Uint64()>>(64-width), new(int)
			want := model[id]
			var old *int
			var had bool
			if random.IntN(3) == 0 {
				old, had = m.Delete(id)
				delete(model, id)
			} else {
				old, had = m.Set(id, value)
				model[id] = value
			}
			if old != want || had != (want != nil) || m.Get(id) != model[id] {
				t.Fatalf("id %d had %p, expected %p; it has %p, expected %p", id, old, want, m.Get(id), model[id])
			}
		}
		forks, models = append(forks, m), append(models, model)
	}
	for i, m := range forks {
		check(t, &m, models[i], random.Uint64()>>random.IntN(65))
	}
}

func check(t *testing.T, m *Map[uint64, int], model map[uint64]*int, first uint64) {
	ids, values := slices.Sorted(maps.Keys(model)), m.Values()
	if !slices.Equal(m.Keys(), ids) || m.Len() != len(ids) || m.Get(first) != model[first] {
		t.Fatalf("the ids are %v, expected %v", m.Keys(), ids)
	}
	from, _ := slices.BinarySearch(ids, first)
	var next []uint64
	for id := range m.From(first) {
		if len(next) == 3 {
			break
		}
		next = append(next, id)
	}
	if !slices.Equal(next, ids[from:min(from+3, len(ids))]) {
		t.Fatalf("from %d on come %v, among %v", first, next, ids)
	}
	emptied := m.Fork()
	for i, id := range ids {
		emptied.Delete(id)
		if m.Get(id) != model[id] || values[i] != model[id] {
			t.Fatalf("id %d has another's value", id)
		}
	}
	if emptied.root != nil {
		t.Fatal("an empty map keeps nodes")
	}
}
