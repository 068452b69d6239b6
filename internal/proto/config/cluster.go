package config

import "errors"

//msgp:vartuple ClusterID

// ClusterID tells one cluster from another. It is part of the config, so it outlives the secret and the control members.
// It is zero until the cluster has format 3, and never changes after that.
type ClusterID struct {
	Random uint64 `json:"random"`
	// Upgraded says that the cluster is older than its id, and so may have directories that do not record it.
	Upgraded bool `json:"upgraded,omitempty"`
}

// IsZero reports whether there is no id yet.
func (id ClusterID) IsZero() bool { return id == ClusterID{} }

// Differs reports whether both ids are known, and are those of different clusters.
func (id ClusterID) Differs(other ClusterID) bool {
	return !id.IsZero() && !other.IsZero() && id != other
}

func (e *editor) identify(id ClusterID) error {
	if e.Cluster.Differs(id) {
		return errors.New("the cluster's id cannot change")
	}
	if !id.IsZero() {
		e.Cluster = id
	}
	return nil
}
