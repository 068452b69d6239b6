package config

import "fmt"

// Point is a place in one cluster's history. Whoever keeps one outside the cluster can find out that every disk has gone back.
type Point struct {
	Cluster uint64
	Version Version
	Hash    Hash
	// Token, unless it is zero, was the last to be spent. A config may remember that for longer than the hash.
	Token Token
}

const pointLayout = "%d-%d-%x-%d"

// Point returns the config's own.
func (c *Config) Point() Point {
	p := Point{Cluster: c.Cluster.Random, Version: c.Version, Hash: c.Hash}
	if len(c.spent) > 0 {
		p.Token = c.spent[len(c.spent)-1]
	}
	return p
}

func (p Point) String() string {
	return fmt.Sprintf(pointLayout, p.Cluster, p.Version, p.Hash[:], p.Token)
}

// ParsePoint reads what String has written. The token may be missing.
func ParsePoint(text string) (p Point, ok bool) {
	var hash []byte
	_, _ = fmt.Sscanf(text, pointLayout, &p.Cluster, &p.Version, &hash, &p.Token) // the hash shows how far it got
	copy(p.Hash[:], hash)
	return p, len(hash) == len(p.Hash)
}

// HasBeenAt reports whether c is sure to have the point in its history.
func (c *Config) HasBeenAt(p Point) bool {
	_, recalls := c.earlier.Get(p.Version)
	return p.Cluster == c.Cluster.Random && (recalls || p.Version == c.Version) && !c.Contradicts(p.Version, p.Hash)
}

// HasMarksOf reports whether c is sure to have every mark that was made up to the point. It looks further back than HasBeenAt.
func (c *Config) HasMarksOf(p Point) bool {
	return c.HasBeenAt(p) || p.Version+KeptHashes < c.Version && c.Spent(p.Token)
}
