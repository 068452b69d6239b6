package holder

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/pieces"
)

// inventoryEvery is how far the stored inventory may lag. Only its pieces.Tip shows that a disk has gone back by less.
const inventoryEvery = time.Second

var errNotListed = fmt.Errorf("%w: the group has left its disk", pieces.ErrDiskFailed)

// Keeper stores the inventory with the server's records, so that it outlives any disk that has only pieces.
// If the records are lost, the boot tells the controller so, and that counts as a loss in every group.
type Keeper interface {
	// Load returns nil if nothing has been saved.
	Load() ([]byte, error)
	// Save does not block, and saves take effect in order. Any number of callers may wait for one to be durable.
	Save(value []byte) (wait func() error)
}

// inventory is what this server should have, and what it has lost (rule D2).
type inventory struct {
	// Wiped is the last boot that failed the disk check, of those that Losses allows for.
	Wiped config.Version
	// Cleared is the last such boot after which the holders have had all that its disks brought.
	Cleared config.Version `json:",omitempty"`
	Shelves []shelf
	// Away has the last marks of the disks that have gone, until they are back or no disk is missing.
	Away   []record.Position
	Losses map[record.GroupID]*loss
}

// shelf is a disk, as it was last seen.
type shelf struct {
	Mark   record.Position
	Groups []record.GroupID
	// Retired says that it will never be missed.
	Retired bool `json:",omitempty"`
}

func (s shelf) equals(other shelf) bool {
	return s.Mark == other.Mark && s.Retired == other.Retired && slices.Equal(s.Groups, other.Groups)
}

// stock is the inventory, and how far it has been saved. Holder.mu guards it.
type stock struct {
	inventory
	// listed has the groups that are on a shelf, each with the save that first showed it there.
	listed          map[record.GroupID]func() error
	unsaved, saving bool
	nextSave        time.Duration
}

// loadInventory compares the disks with what they held before this start.
func (h *Holder) loadInventory() error {
	saved, err := h.Inventory.Load()
	h.stock = stock{inventory: inventory{Losses: map[record.GroupID]*loss{}}, listed: map[record.GroupID]func() error{}, unsaved: true}
	if err == nil && saved != nil {
		err = json.Unmarshal(saved, &h.stock.inventory)
	}
	if err != nil {
		return errors.Join(errors.New("cannot read the inventory of pieces"), err)
	}
	h.takeLossesAtStart(saved == nil)
	return nil
}

// restock brings the shelves up to date. The caller holds mu.
func (h *Holder) restock(present []pieces.Shelf) {
	var shelves []shelf
	for _, p := range present {
		shelves = append(shelves, shelf{p.Mark, p.Groups, p.Retired})
	}
	if slices.EqualFunc(shelves, h.stock.Shelves, shelf.equals) {
		return
	}
	h.stock.Shelves, h.stock.unsaved = shelves, true
	maps.DeleteFunc(h.stock.listed, func(id record.GroupID, _ func() error) bool { return !isShelved(present, id) })
}

func isShelved(shelves []pieces.Shelf, id record.GroupID) bool {
	return slices.ContainsFunc(shelves, func(s pieces.Shelf) bool {
		_, found := slices.BinarySearch(s.Groups, id)
		return found
	})
}

// saveInventory needs mu, and does not block.
func (h *Holder) saveInventory() (wait func() error) {
	value, _ := json.Marshal(h.stock.inventory) // it has only numbers and flags
	wait = h.Inventory.Save(value)
	h.stock.unsaved, h.stock.nextSave = false, h.Runtime.Elapsed()+inventoryEvery
	for _, s := range h.stock.Shelves {
		for _, id := range s.Groups {
			if h.stock.listed[id] == nil {
				h.stock.listed[id] = wait
			}
		}
	}
	return wait
}

// keepInventory saves an inventory that has changed, now and then. The caller holds mu.
func (h *Holder) keepInventory() {
	if h.stock.unsaved && !h.stock.saving && h.Runtime.Elapsed() >= h.stock.nextSave {
		wait := h.saveInventory()
		h.runAlone(&h.stock.saving, func() { _ = wait() }) // a record store that fails ends the process
	}
}

// awaitListed returns once the stored inventory shows a group on a shelf. Until then its disk could go unnoticed,
// so no piece of it counts as stored. Only the first piece on a disk has to wait.
func (h *Holder) awaitListed(id record.GroupID) error {
	h.mu.Lock()
	if h.stock.listed[id] == nil {
		h.reconcile()
		h.saveInventory()
	}
	wait := h.stock.listed[id]
	h.mu.Unlock()
	if wait == nil {
		return errNotListed
	}
	return wait()
}
