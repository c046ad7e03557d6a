// Package jsontext appends pieces of JSON, for answers so long that encoding/json would be most of their cost.
package jsontext

import (
	"encoding/json"

	"lifeboat/internal/model/event"
)

// AppendString adds a string in quotes.
func AppendString(b []byte, s string) []byte {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			quoted, _ := json.Marshal(s) // a string always encodes
			return append(b, quoted...)
		}
	}
	return append(append(append(b, '"'), s...), '"')
}

// AppendEntity adds an entity's two members, without braces.
func AppendEntity(b []byte, e event.Entity) []byte {
	return AppendString(append(AppendString(append(b, `"type":`...), e.Type), `,"key":`...), e.Key)
}

// AppendEntities adds an array of entities.
func AppendEntities(b []byte, entities []event.Entity) []byte {
	b = append(b, '[')
	for i, e := range entities {
		if i > 0 {
			b = append(b, ',')
		}
		b = append(AppendEntity(append(b, '{'), e), '}')
	}
	return append(b, ']')
}

// AppendID adds an id in quotes.
func AppendID(b []byte, id event.ID) []byte {
	b, _ = id.AppendText(append(b, '"')) // it cannot fail
	return append(b, '"')
}

// AppendPosition adds a position in quotes.
func AppendPosition(b []byte, at event.Position) []byte {
	b, _ = at.AppendText(append(b, '"')) // it cannot fail
	return append(b, '"')
}

// AppendSpans gives each span as its first and last position.
func AppendSpans(b []byte, spans event.Spans) []byte {
	b = append(b, '[')
	for i, span := range spans {
		if i > 0 {
			b = append(b, ',')
		}
		b = AppendPosition(append(b, '['), span.First())
		b = AppendPosition(append(b, ','), span.Last())
		b = append(b, ']')
	}
	return append(b, ']')
}
