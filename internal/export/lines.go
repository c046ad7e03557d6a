package export

import (
	"io"
	"strconv"

	"lifeboat/internal/event"
	"lifeboat/internal/export/jsontext"
)

// writeLines builds each line by hand, because encoding/json would strip the white space from a body.
func writeLines(w io.Writer, src Source, _ Standing) error {
	return writeAll(w, src, func(b []byte, e *event.Entry) []byte { return AppendLine(b, e, src.Author(e.ID)) })
}

// AppendLine adds one line of a JSON Lines export, which can be read back as a write.
func AppendLine(b []byte, e *event.Entry, author string) []byte {
	b = jsontext.AppendEntity(append(b, '{'), e.Entities[0])
	if also := e.Entities[1:]; len(also) > 0 {
		b = jsontext.AppendEntities(append(b, `,"also":`...), also)
	}
	b = jsontext.AppendString(append(b, `,"kind":`...), e.Kind)
	b = append(append(b, `,"body":`...), e.Body...)
	b = jsontext.AppendString(append(b, `,"id":`...), e.ID.String())
	b = jsontext.AppendString(append(b, `,"author":`...), author)
	b = jsontext.AppendString(append(b, `,"position":`...), e.Position.String())
	b = strconv.AppendInt(append(b, `,"time":`...), e.Time, 10)
	return append(b, "}\n"...)
}
