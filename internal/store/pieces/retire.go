package pieces

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
)

// Retire has a further disk emptied onto the others, through restarts, and then erased and closed. Disks shows how far
// that has got. With retire false it calls that off, unless the disk is empty already.
func (s *Store) Retire(name string, retire bool) error {
	v, err := s.furtherDisk(name)
	if err != nil {
		return err
	}
	switch d := v.status(); {
	case retire && d.Retiring:
		return nil
	case retire:
		return v.submit(&change{op: op{Kind: opRetire}}).Wait()
	case errors.Is(d.Err, ErrRetired):
		return fmt.Errorf("%w: to use %s again, empty its folder %s and restart the server", ErrRetired, name, piecesDir)
	}
	return v.submit(&change{op: op{Kind: opStay}}).Wait()
}

// CheckRetirable fails as Retire would for a disk that is not a further one. It does not block.
func (s *Store) CheckRetirable(name string) error {
	_, err := s.furtherDisk(name)
	return err
}

func (s *Store) furtherDisk(name string) (*volume, error) {
	var names []string
	for _, v := range s.volumes {
		names = append(names, filepath.Clean(v.disk.name()))
	}
	switch i := slices.Index(names, filepath.Clean(name)); i {
	case -1:
		return nil, fmt.Errorf("%w: %q is not one of the server's directories, which are %q", ErrInvalid, name, names)
	case 0:
		return nil, fmt.Errorf("%w: %s is the first directory, which holds the records too: drain the whole server", ErrInvalid, name)
	default:
		return s.volumes[i], nil
	}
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
	if err := v.eraseDue(0); err != nil {
		return err
	}
	v.log.Info("the disk is retired, and may be taken out")
	v.stop(ErrRetired, nil)
	return nil
}
