package event

import (
	"encoding/binary"
	"iter"
	"math"
)

// Fields is the part of an event that can grow from one release to the next. It holds canonical bytes: for each field, in
// ascending order of tag, the tag as one byte, the value's length as a uvarint, and the value, which is never empty.
//
// Code that does not know a tag keeps its field and passes it on. The zero value has no fields, and an event with none
// has the same canonical bytes as in releases up to 0.6.0.
type Fields string

// A Tag says what a field means. Tags start at 1, and a tag's meaning never changes.
type Tag uint8

// The tags below FirstServerTag are the author's, and are part of what it signs. The rest are a server's notes on an
// event that it stamps. [Event.AsWritten] removes those.
const (
	TagReplaces      Tag = 1 // the ids of the records that this one replaces
	TagShown         Tag = 2 // the ids of other records that its author was shown
	TagKeyCheck      Tag = 3 // see Caller
	TagCircumstances Tag = 4 // see Circumstances
	TagBlob          Tag = 5 // see Blob
	TagAfterPictures Tag = 6 // see PicturesBefore

	FirstServerTag     Tag = 128
	TagFormerPositions Tag = 128 // the positions that the event has had before
	TagPlace           Tag = 129 // where an import listed it, if that is not at its position
	TagOvertaken       Tag = 130 // where a later event of its phone was listed when it was stamped
	TagLinkUnknown     Tag = 131 // the export that it came from did not give its After
	TagSeenAsWritten   Tag = 132 // its author's Seen, if a server has restated that
	TagToken           Tag = 133 // see Caller
	TagFollows         Tag = 134 // events that a review has put back before it
	TagWrittenAfter    Tag = 135 // a position that was stamped before it was written, though the entry there names it
	TagLostAfter       Tag = 136 // see Lost
	TagLostThrough     Tag = 137 // see Lost
	TagNothingLacked   Tag = 138 // see NoteNothingLacked
	TagVoidStamp       Tag = 200 // only inside a wrapper or a docket: where a revoked server had stamped it
)

// Limits on an event's fields, in bytes. An author leaves room for a server's notes.
const (
	MaxFields       = 20 << 10
	MaxAuthorFields = 18 << 10
)

// cut takes the first field off. It fails unless that has its canonical bytes.
func (f Fields) cut() (tag Tag, value string, rest Fields, ok bool) {
	if f == "" {
		return 0, "", "", false
	}
	size, after, ok := cutNumber(string(f[1:]))
	if !ok || size == 0 || size > uint64(len(after)) {
		return 0, "", "", false
	}
	return Tag(f[0]), after[:size], Fields(after[size:]), true
}

// Valid reports whether the bytes are canonical and within MaxFields. It does not look inside the values.
func (f Fields) Valid() bool {
	if len(f) > MaxFields {
		return false
	}
	for last := Tag(0); f != ""; {
		tag, _, rest, ok := f.cut()
		if !ok || tag <= last {
			return false
		}
		f, last = rest, tag
	}
	return true
}

// All yields each field's tag and value, in order.
func (f Fields) All() iter.Seq2[Tag, string] {
	return func(yield func(Tag, string) bool) {
		tag, value, rest, ok := f.cut()
		for ok && yield(tag, value) {
			tag, value, rest, ok = rest.cut()
		}
	}
}

// Get returns a field's value, or "" if there is no such field.
func (f Fields) Get(tag Tag) string {
	for found, value := range f.All() {
		if found == tag {
			return value
		}
	}
	return ""
}

// With returns the fields with one of them set. An empty value removes it.
func (f Fields) With(tag Tag, value string) Fields {
	before, after := f.splitAt(tag)
	if found, _, rest, ok := after.cut(); ok && found == tag {
		after = rest
	}
	if value == "" {
		return before + after
	}
	return before + Fields(AppendField(nil, tag, value)) + after
}

// splitAt separates the fields below a tag from the rest.
func (f Fields) splitAt(tag Tag) (below, rest Fields) {
	rest = f
	for {
		found, _, next, ok := rest.cut()
		if !ok || found >= tag {
			return f[:len(f)-len(rest)], rest
		}
		rest = next
	}
}

// AppendField adds one field's canonical bytes. The caller keeps the tags in order.
func AppendField[T string | []byte](b []byte, tag Tag, value T) []byte {
	return appendBytes(append(b, byte(tag)), value)
}

// Numbers appends the numbers in a field's value. Nearly every value that this release defines is a list of uvarints, which the
// codec can model without knowing what they mean. It reports false for a value that is anything else.
func Numbers(numbers []uint64, value string) ([]uint64, bool) {
	for value != "" {
		n, rest, ok := cutNumber(value)
		if !ok {
			return nil, false
		}
		numbers, value = append(numbers, n), rest
	}
	return numbers, true
}

// AppendNumbers adds numbers to a field's value.
func AppendNumbers(value []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		value = binary.AppendUvarint(value, n)
	}
	return value
}

// cutNumber takes a uvarint off the front. It refuses one that is padded, so that each number has one spelling.
func cutNumber(s string) (n uint64, rest string, ok bool) {
	if s != "" && s[0] <= math.MaxInt8 {
		return uint64(s[0]), s[1:], true
	}
	n, size := binary.Uvarint([]byte(s[:min(len(s), binary.MaxVarintLen64)]))
	if size <= 0 || s[size-1] == 0 {
		return 0, "", false
	}
	return n, s[size:], true
}

// MarshalBinary lets CBOR keep the fields as bytes. It would take a string for text, which they are not.
func (f Fields) MarshalBinary() ([]byte, error) { return []byte(f), nil }

// UnmarshalBinary refuses bytes that are not canonical.
func (f *Fields) UnmarshalBinary(b []byte) error {
	if *f = Fields(b); !f.Valid() {
		return ErrMalformed
	}
	return nil
}
