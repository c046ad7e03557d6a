package export

import (
	"bufio"
	"encoding/json"
	"strconv"

	"lifeboat/internal/event"
)

// writeLines builds each line by hand, because encoding/json would strip the white space from a body.
func writeLines(w *bufio.Writer, src Source, _ Standing) error {
	var line []byte
	return src.History(func(e *event.Entry) error {
		line = AppendLine(line[:0], e, src.Author(e.ID))
		_, err := w.Write(line)
		return err
	})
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
