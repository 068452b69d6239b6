package pieces

import (
	"errors"
	"fmt"
	"slices"
)

// Retire has a further disk emptied onto the others, through restarts, and then erased and closed. Disks shows how far
// that has got. With retire false it calls that off, unless the disk is empty already.
func (s *Store) Retire(name string, retire bool) error {
	i := slices.IndexFunc(s.volumes, func(v *volume) bool { return v.disk.name() == name })
	switch {
	case i < 0:
		return fmt.Errorf("%w: %s is not one of the server's directories", ErrInvalid, name)
	case i == 0:
		return fmt.Errorf("%w: %s is the first directory, which holds the records too", ErrInvalid, name)
	case !retire:
		return s.volumes[i].submit(&change{op: op{Kind: opStay}}).Wait()
	}
	err := s.volumes[i].submit(&change{op: op{Kind: opRetire}}).Wait()
	if errors.Is(err, ErrRetired) {
		return nil
	}
	return err
}

func (v *volume) staysInUse() bool {
	d := v.status()
	return d.Err == nil && !d.Retiring
}

// noteVacated tells the retiring disks that no group uses. They stay so, since a disk gets a part only under mu.
func (s *Store) noteVacated() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.volumes {
		if v.status().Retiring && len(s.groupIDs(func(g *group) bool { return g.uses(v) })) == 0 {
			v.locked(func() { v.space.vacated = true })
		}
	}
}

// isVacant reports whether all that is left to do on a retiring disk is to erase it.
func (v *volume) isVacant() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.space.vacated && len(v.groups) == 0 && v.state.Dropped == 0 && len(v.space.pinned) == 0
}

// leave erases the disk first, since it still has the bytes of pieces that may be deleted later.
func (v *volume) leave() error {
	if err := v.erase(v.space.warm); err != nil {
		return err
	}
	v.log.Info("the disk is retired, and may be taken out")
	v.stop(ErrRetired, nil)
	return nil
}
