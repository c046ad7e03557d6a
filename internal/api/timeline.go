package api

import (
	"encoding/json"
	"net/http"
	"strconv"

	"lifeboat/internal/clinic"
	"lifeboat/internal/export/jsontext"
)

// sendAt is how much of a timeline is gathered before it is sent.
const sendAt = 32 << 10

// send writes a chart with its timeline as the last member. That goes out as it is put in words, so that the longest
// chart needs no buffer of its size.
func (c *chart) send(w http.ResponseWriter) error {
	head, err := json.Marshal(c)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(head[:len(head)-len("}")]) // it fails only if the caller has gone
	b := append(make([]byte, 0, 2*sendAt), `,"timeline":[`...)
	for i, r := range c.timeline {
		if i > 0 {
			b = append(b, ',')
		}
		if b = appendLine(b, r, c.names.Author(r.ID)); len(b) >= sendAt {
			if _, gone := w.Write(b); gone != nil {
				return nil //nolint:nilerr // there is nobody left to tell
			}
			b = b[:0]
		}
	}
	_, _ = w.Write(append(b, "]}\n"...))
	return nil
}

// appendLine adds what encoding/json would make of a record that is stamped and described, with its kind as it was written.
func appendLine(b []byte, r *clinic.Record, author string) []byte {
	b = jsontext.AppendID(append(b, `{"id":`...), r.ID)
	b = jsontext.AppendPosition(append(b, `,"position":`...), r.Position)
	b = jsontext.AppendString(append(b, `,"kind":`...), r.WrittenKind())
	b = jsontext.AppendEntities(append(b, `,"entities":`...), r.Entities)
	b = strconv.AppendInt(append(b, `,"time":`...), r.Time, 10)
	b = jsontext.AppendString(append(b, `,"author":`...), author)
	b = jsontext.AppendString(append(b, `,"text":`...), r.Describe())
	if r.Struck {
		b = append(b, `,"struck":true`...)
	}
	if r.Missing {
		return append(b, `,"missing":true}`...)
	}
	return append(append(append(b, `,"body":`...), r.Body...), '}')
}
