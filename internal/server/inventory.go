package server

import "baton.example/baton/internal/store/records"

const inventoryName = "pieces/inventory"

// storedInventory keeps the holder's inventory among the record store's values.
type storedInventory struct{ store *records.Store }

func (s storedInventory) Load() ([]byte, error) {
	values, err := s.store.Values(inventoryName)
	if len(values) == 0 {
		return nil, err
	}
	return values[0].Data, err
}

func (s storedInventory) Save(value []byte) func() error {
	return s.store.Submit(records.Batch{Values: []records.Value{{Name: inventoryName, Data: value}}}).Wait
}
