package core

import "errors"

// ErrStandby refuses a change that the next copy of the teams would undo.
var ErrStandby = errors.New("this cluster is a standby: change buckets, keys and quotas at the primary")

// IsStandby reports whether the cluster is a standby, or becomes one by this draft.
func (d *Draft) IsStandby() bool {
	return d.Config.Site.Standby || d.Delta.Site != nil && d.Delta.Site.Standby
}
