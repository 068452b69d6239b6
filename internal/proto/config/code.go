package config

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	// CodingFormat is the first format whose groups can be wide.
	CodingFormat = 3
	// MaxSlots bounds a group's width.
	MaxSlots = 18

	defaultCodeAfter = time.Hour
	// defaultCodeAbove is weighed in journal/decisions/small-blobs-keep-their-copies.md.
	defaultCodeAbove = 64 << 10
)

// Codec names a way to make shards. All coders of a group must make the same ones, whatever their release.
type Codec uint8

// ReedSolomon is the only codec so far.
const ReedSolomon Codec = 1

// Code says how a group's blobs are cut: into K data shards and M parity shards, of which any K give the blob back.
// The zero Code is that of a group that has only copies.
type Code struct {
	K, M  int
	Codec Codec
}

// NewCode returns k+m with the codec that new groups use.
func NewCode(k, m int) Code { return Code{k, m, ReedSolomon} }

// IsZero reports whether c stands for copies alone.
func (c Code) IsZero() bool { return c == Code{} }

// Width is how many slots a group with this code has.
func (c Code) Width() int { return max(c.K+c.M, Copies) }

// Rows is how many runs of three slots such a group has. Each run spans the zones, and the last may be short.
// So it is also the most shards that one of three zones holds.
func (c Code) Rows() int { return (c.Width() + Copies - 1) / Copies }

func (c Code) String() string {
	if c.IsZero() {
		return "none"
	}
	return fmt.Sprintf("%d+%d", c.K, c.M)
}

// Check refuses a code that is less safe than copies against a lost zone, or two lost servers.
func (c Code) Check() error {
	switch {
	case c.Codec != ReedSolomon:
		return fmt.Errorf("codec %d is unknown", c.Codec)
	case c.K < 2 || c.K > MaxSlots || c.M > MaxSlots || c.K+c.M > MaxSlots:
		return fmt.Errorf("code %s must have at least 2 data shards, and at most %d shards in all", c, MaxSlots)
	case c.M < c.Rows():
		return fmt.Errorf("code %s would not survive the loss of a zone: one of three zones holds %d of its %d shards, and it can spare %d",
			c, c.Rows(), c.K+c.M, c.M)
	case c.M < 2:
		return fmt.Errorf("code %s would not survive the loss of two servers, as three copies do", c)
	}
	return nil
}

// CheckSaving refuses a code under which no blob would be coded, since its shards take over nine tenths of the space of copies.
// It is no part of Check, because older releases put such codes in configs.
func (c Code) CheckSaving() error {
	if !c.IsZero() && 10*c.Width() >= 9*Copies*c.K {
		return fmt.Errorf("%s would save less than a tenth of the space of three copies: K+M must be under 2.7 times K", c)
	}
	return nil
}

// CodeChoice is the setting "code": NoCode, AutoCode, or one that ChooseCode returns.
type CodeChoice int64

const (
	// NoCode keeps copies. It is zero, so an upgraded cluster has it until its operator chooses.
	NoCode CodeChoice = 0
	// AutoCode leaves the code to the controller, which goes by the servers and their zones.
	AutoCode CodeChoice = 1

	codeBase = 256
)

// ChooseCode returns the setting for k+m.
func ChooseCode(k, m int) CodeChoice { return CodeChoice(k*codeBase + m) }

// Code returns the code that the operator named, which is zero for NoCode and AutoCode.
func (c CodeChoice) Code() Code {
	if c == NoCode || c == AutoCode {
		return Code{}
	}
	return NewCode(int(c/codeBase), int(c%codeBase))
}

func (c CodeChoice) String() string {
	if c == AutoCode {
		return "auto"
	}
	return c.Code().String()
}

func (c CodeChoice) check() error {
	if c == NoCode || c == AutoCode {
		return nil
	}
	return c.Code().Check()
}

func parseCodeChoice(text string) (CodeChoice, error) {
	switch strings.ToLower(text) {
	case "none":
		return NoCode, nil
	case "auto":
		return AutoCode, nil
	}
	data, parity, _ := strings.Cut(text, "+")
	k, errK := strconv.ParseUint(strings.TrimSpace(data), 10, 8)
	m, errM := strconv.ParseUint(strings.TrimSpace(parity), 10, 8)
	if errK != nil || errM != nil || k == 0 {
		return 0, errors.New("not a code")
	}
	return ChooseCode(int(k), int(m)), nil
}

func codes() unit {
	return unit{
		"auto, none, or K+M such as 6+3", codeBase * codeBase,
		func(s string) (int64, error) { c, err := parseCodeChoice(s); return int64(c), err },
		func(n int64) string { return CodeChoice(n).String() },
	}
}

// CodingAge returns code-after: the age from which a blob of a wide group is coded.
func (s Settings) CodingAge() time.Duration { return cmp.Or(s.CodeAfter, defaultCodeAfter) }

// KeepsCopies reports whether coders pass over a blob of some size, whose shards would cost many requests and save few bytes.
// Such a blob may have been coded under another setting or release, so only coders and guesses may go by this.
func (s Settings) KeepsCopies(size int64) bool { return size <= cmp.Or(s.CodeAbove, defaultCodeAbove) }
