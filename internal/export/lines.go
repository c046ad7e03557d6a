package export

import (
	"encoding/json"
	"io"
	"strconv"

	"lifeboat/internal/event"
)

// writeLines builds each line by hand, because encoding/json would strip the white space from a body.
func writeLines(w io.Writer, src Source, _ Standing) error {
	return writeAll(w, src, func(b []byte, e *event.Entry) []byte { return AppendLine(b, e, src.Author(e.ID)) })
}

// AppendLine adds one line of a JSON Lines export, which can be read back as a write.
func AppendLine(b []byte, e *event.Entry, author string) []byte {
	b = appendEntity(append(b, '{'), e.Entities[0])
	if also := e.Entities[1:]; len(also) > 0 {
		b = append(b, `,"also":[`...)
		for _, entity := range also {
			b = append(appendEntity(append(b, '{'), entity), "},"...)
		}
		b[len(b)-1] = ']'
	}
	b = appendString(append(b, `,"kind":`...), e.Kind)
	b = append(append(b, `,"body":`...), e.Body...)
	b = appendString(append(b, `,"id":`...), e.ID.String())
	b = appendString(append(b, `,"author":`...), author)
	b = appendString(append(b, `,"position":`...), e.Position.String())
	b = strconv.AppendInt(append(b, `,"time":`...), e.Time, 10)
	return append(b, "}\n"...)
}

func appendEntity(b []byte, e event.Entity) []byte {
	return appendString(append(appendString(append(b, `"type":`...), e.Type), `,"key":`...), e.Key)
}

func appendString(b []byte, s string) []byte {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			quoted, _ := json.Marshal(s) // a string always encodes
			return append(b, quoted...)
		}
	}
	return append(append(append(b, '"'), s...), '"')
}
