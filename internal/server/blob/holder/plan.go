package holder

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// This file says what the members' answers call for. It sends nothing, and reads no clock and no disk.

// step is what a server should do about one piece.
type step uint8

const (
	// keep: the server has the piece, and must not drop it now.
	keep step = iota

	// The steps for a piece that a slot of the server may call for, and that the server lacks (rule B6).

	fetch   // a member has the piece as it is
	rebuild // the members have a copy, or enough other shards
	open    // the answers do not call for the piece, but a member has not answered
	coded   // the piece is a copy, and every holder has its shard
	gone    // the blob is only in shards and the piece is a copy, or the other way round
	nowhere // the members do not have the blob: it is dead, or lost

	// The steps for a piece that the server has, and none of its slots has called for since the last complete epoch
	// (rules B9 and D4).

	drop     // the holders have the piece, or the whole stripe of a copy
	handBack // the holders may need the piece from here, unless its blob is proven dead
)

// standpoint is what a plan depends on, besides the answers.
type standpoint struct {
	self config.ServerID
	// surplus are the kinds of piece that no slot of the server has called for since the last complete epoch.
	surplus record.PieceKinds
	// codes says that the group's blobs may be coded. If not, a stripe alone may not be safe.
	codes bool
	// heardAll says that every member has answered, but for those that are given up.
	heardAll bool
}

// plan returns what the answers about a blob call for, for one of its pieces.
func plan(s shown, kind record.PieceKind, at standpoint) step {
	switch {
	case at.surplus.Has(kind):
		return planSurplus(s, kind, at)
	case s.of(at.self).Has(kind):
		return keep
	case isCalledFor(s, kind, at) && s.all().Has(kind):
		return fetch
	case isCalledFor(s, kind, at):
		return rebuild
	case !at.heardAll:
		return open
	case s.coded():
		return coded
	case s.enough():
		return gone
	}
	return nowhere
}

// isCalledFor is rule B6.
func isCalledFor(s shown, kind record.PieceKind, at standpoint) bool {
	if !s.enough() {
		return false // a release has left these behind
	}
	if kind != record.Copy {
		return s.all().Shards() != 0
	}
	isSurplus := at.codes && s.coded()
	return s.all().Has(record.Copy) && !isSurplus
}

// planSurplus leaves a piece that the holders can have from each other until the group is at rest.
func planSurplus(s shown, kind record.PieceKind, at standpoint) step {
	switch {
	case s.atAll(holdersOf(s.group, kind), kind), kind == record.Copy && s.coded():
		return drop
	case (!at.heardAll || !s.group.IsComplete()) && s.without(at.self).enough():
		return keep
	}
	return handBack
}
