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

// HasMarksOf reports whether c is sure to have every mark that was made up to the point.
// The hashes of a busy cluster reach back less than a day, and beyond them only the token tells.
func (c *Config) HasMarksOf(p Point) bool {
	if p.Cluster != c.Cluster.Random || p.Version > c.Version || c.Contradicts(p.Version, p.Hash) {
		return false
	}
	_, recalls := c.recall(p.Version)
	return recalls || p.Version == c.Version || p.Token == 0 || c.Spent(p.Token)
}

// Continues reports whether c is sure to follow from the point itself. It cannot be once it has forgotten that hash.
func (c *Config) Continues(p Point) bool {
	_, recalls := c.recall(p.Version)
	return (recalls || p.Version == c.Version) && c.HasMarksOf(p)
}
