package record

import (
	"encoding/binary"
	"strconv"
	"strings"
)

//msgp:ignore NameKind Name Upload

// Records other than files have internal names. A file's name is UTF-8, which never has the byte 0xFF:
//
//	upload:   0xFF 'u'  FILE  0x00 0x01  id
//	part:     0xFF 'p'  FILE  0x00 0x01  id  number  attempt
//	row:      0xFF 'r'  FILE  0x00 0x01  the id of a version
//	verdict:  0xFF 'v'  the version of the config that closed the bucket, in decimal
//	holds:    0xFF 'h'  0x00 0x01  writer
//	meters:   0xFF 'm'
//
// FILE is the file's name with each 0x00 written as 0x00 0xFF, so that internal names sort as their files' do.
const (
	// FirstInternal is above the name of every file, and below every internal name.
	FirstInternal = "\xff"

	uploadMark  = FirstInternal + "u"
	partMark    = FirstInternal + "p"
	rowMark     = FirstInternal + "r"
	verdictMark = FirstInternal + "v"
	holdsMark   = FirstInternal + "h"
	metersMark  = FirstInternal + "m"
	markBytes   = len(uploadMark)
	escapedZero = "\x00\xff"
	endOfFile   = "\x00\x01"

	// AllParts starts the names of all parts.
	AllParts = partMark
	// HoldsPrefix starts the names of a bucket's Holds. They hash as the empty name does, also in format 4.
	HoldsPrefix = holdsMark + endOfFile
)

// NameKind says what a record is for.
type NameKind uint8

// The kinds of names.
const (
	FileName NameKind = iota
	UploadName
	PartName
	VerdictName
	HoldsName
	RowName
	MetersName
	UnknownName // internal, and of no kind that this program writes
)

// KindOf returns a name's kind.
func KindOf(name string) NameKind {
	if !Internal(name) {
		return FileName
	}
	switch name[:min(markBytes, len(name))] {
	case uploadMark:
		return UploadName
	case partMark:
		return PartName
	case verdictMark:
		return VerdictName
	case holdsMark:
		return HoldsName
	case rowMark:
		return RowName
	case metersMark:
		return MetersName
	}
	return UnknownName
}

// Internal reports whether a name is not a file's.
func Internal(name string) bool { return strings.HasPrefix(name, FirstInternal) }

// IsPart reports whether a name is that of a part.
func IsPart(name string) bool { return KindOf(name) == PartName }

// Name is a record's name, taken apart.
type Name struct {
	Kind NameKind
	// File is the file that the record is, was, or is on its way to become. It is empty for any other kind.
	File string
	// Upload is set for an upload and for a part, and Part for a part.
	Upload Upload
	Part   Part

	rowID string
}

// ParseName takes any string.
func ParseName(name string) Name {
	n := Name{Kind: KindOf(name)}
	switch n.Kind {
	case FileName:
		n.File = name
	case UploadName, PartName:
		file, rest, _ := strings.Cut(name[markBytes:], endOfFile)
		n.File = strings.ReplaceAll(file, escapedZero, "\x00")
		n.Upload.File = n.File
		if part := []byte(rest[copy(n.Upload.ID[:], rest):]); len(part) == 2+8 {
			n.Part = Part{Number: binary.BigEndian.Uint16(part), Attempt: binary.BigEndian.Uint64(part[2:])}
		}
	case RowName:
		file, id, _ := strings.Cut(name[markBytes:], endOfFile)
		n.File, n.rowID = strings.ReplaceAll(file, escapedZero, "\x00"), id
	case VerdictName, HoldsName, MetersName, UnknownName:
	}
	return n
}

// hashedAs returns the text that places a name on its route. Stored records depend on it.
func hashedAs(name string) string {
	switch KindOf(name) {
	case FileName:
		return name
	case UploadName, PartName, HoldsName, RowName:
		return ParseName(name).File
	default:
		return name[min(markBytes, len(name)):]
	}
}

// VerdictOn returns the name of the verdict on a bucket's closing, given the version of the config that closed it.
func VerdictOn(closedAt uint64) string { return verdictMark + strconv.FormatUint(closedAt, 10) }

// HoldsBy returns the name of the record that one writer of Holds has to itself.
func HoldsBy(writer uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(HoldsPrefix), writer))
}

// MetersKey returns the key of a bucket's Meters.
func MetersKey(b BucketID) Key { return Key{Bucket: b, Name: metersMark} }

// Upload names a multipart upload within its bucket.
type Upload struct {
	File string
	ID   UploadID
}

// UploadsPrefix starts the names of the uploads whose files have a prefix.
func UploadsPrefix(prefix string) string { return uploadMark + escape(prefix) }

// UploadsOf starts the names of one file's uploads.
func UploadsOf(file string) string { return UploadsPrefix(file) + endOfFile }

func escape(file string) string { return strings.ReplaceAll(file, "\x00", escapedZero) }

// Name returns the name of the upload's record.
func (u Upload) Name() string { return UploadsOf(u.File) + string(u.ID[:]) }

// PartsPrefix starts the names of all the upload's parts.
func (u Upload) PartsPrefix() string { return partMark + escape(u.File) + endOfFile + string(u.ID[:]) }

// NumberPrefix starts the names of the upload's parts that have one number.
func (u Upload) NumberPrefix(number uint16) string {
	return string(binary.BigEndian.AppendUint16([]byte(u.PartsPrefix()), number))
}

// PartName returns the name of a part's record, under which its bytes are stored too.
func (u Upload) PartName(p Part) string {
	return string(binary.BigEndian.AppendUint64([]byte(u.NumberPrefix(p.Number)), p.Attempt))
}
