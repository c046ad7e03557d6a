package export

import (
	"encoding/json"
	"strings"
	"unicode"

	"lifeboat/internal/service/export/jsontext"
)

// Resources are built from plain JSON values, with every field present; appendValue then drops the empty ones, which FHIR forbids.
type (
	object []member // a map would cost more to make than to write
	member struct {
		name  string
		value any
	}
	list = []any
)

// maxString keeps a string under FHIR's limit of a million characters.
const maxString = 1_000_000

// appendValue adds a value as JSON, without its empty parts. It adds nothing if nothing is left.
func appendValue(b []byte, value any) []byte {
	switch v := value.(type) {
	case nil:
		return b
	case string:
		v = cleaned(v)
		if v == "" {
			return b
		}
		return jsontext.AppendString(b, v)
	case json.RawMessage:
		return append(b, v...)
	case object:
		return appendObject(b, v)
	case list:
		start := len(b)
		for _, item := range v {
			b = appendMember(b, "", item)
		}
		return enclose(b, start, "[]")
	}
	text, _ := json.Marshal(value) // a finite number, a boolean or bytes
	return append(b, text...)
}

func appendObject(b []byte, o object) []byte {
	start := len(b)
	for _, m := range o {
		b = appendMember(b, m.name, m.value)
	}
	return enclose(b, start, "{}")
}

// appendResource adds an object with one more member, which spares copying it.
func appendResource(b []byte, o object, last member) []byte {
	b = appendObject(b, o)
	return append(appendMember(b[:len(b)-len("}")], last.name, last.value), '}')
}

// appendMember adds a comma, the name if there is one, and the value; or, for an empty value, none of them.
func appendMember(b []byte, name string, value any) []byte {
	start := len(b)
	b = append(b, ',')
	if name != "" {
		b = append(append(append(b, '"'), name...), `":`...)
	}
	before := len(b)
	b = appendValue(b, value)
	if len(b) == before {
		return b[:start]
	}
	return b
}

// enclose puts brackets round the members from start on, if there are any, in place of their first comma.
func enclose(b []byte, start int, brackets string) []byte {
	if len(b) == start {
		return b
	}
	b[start] = brackets[0]
	return append(b, brackets[1])
}

// cleaned gives text that FHIR allows in a string.
func cleaned(s string) string {
	if len(s) > maxString {
		s = strings.ToValidUTF8(s[:maxString], "") + "…"
	}
	if printable(s) {
		return strings.TrimSpace(s)
	}
	return strings.TrimSpace(strings.Map(func(r rune) rune {
		if unicode.IsControl(r) && r != '\n' && r != '\t' {
			return ' '
		}
		return r
	}, s))
}

// printable reports whether text is all ASCII, with no control character, as nearly all is.
func printable(s string) bool {
	for i := range len(s) {
		if s[i] < ' ' || s[i] > '~' {
			return false
		}
	}
	return true
}

// when gives the value only if the condition holds.
func when(condition bool, value any) any {
	if condition {
		return value
	}
	return nil
}

// fixed encodes a value that many resources share, once.
func fixed(value any) json.RawMessage { return appendValue(nil, value) }
