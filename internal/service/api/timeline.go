package api

import (
	"bufio"
	"encoding/json"
	"net/http"
	"strconv"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/service/export/jsontext"
)

// sendAt is how much of a timeline is gathered before it is sent.
const sendAt = 32 << 10

// eachLine visits the lines that are wanted.
func (c *chart) eachLine(visit func(*record.Record)) error {
	if c.stream == nil {
		for _, r := range c.timeline[max(len(c.timeline)-c.last, 0):] {
			visit(r)
		}
		return nil
	}
	skip := c.Records - c.last
	return c.stream.Each(func(r *record.Record) {
		if skip--; skip < 0 {
			quoteDeepBody(r)
			visit(r)
		}
	})
}

// send writes a chart with its timeline as the last member. That goes out as it is put in words, so that the longest
// chart needs no buffer of its size.
func (c *chart) send(w http.ResponseWriter) error {
	for _, r := range c.timeline { // the state has some of these too
		quoteDeepBody(r)
	}
	head, err := json.Marshal(c)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	out := bufio.NewWriterSize(w, sendAt)
	_, gone := out.Write(append(head[:len(head)-len("}")], `,"timeline":[`...)) // it fails only if the caller has gone
	var line []byte
	err = c.eachLine(func(r *record.Record) {
		if gone == nil {
			line = appendLine(line, r, c.names.Author(r.ID))
			_, gone = out.Write(line)
			line = append(line[:0], ',')
		}
	})
	if err != nil {
		panic(http.ErrAbortHandler) // breaks the connection, so that part of a chart is not taken for all of it
	}
	_, _ = out.WriteString("]}\n")
	_ = out.Flush()
	return nil
}

// appendLine adds what encoding/json would make of a record that is stamped and described, with its kind as it was written.
func appendLine(b []byte, r *record.Record, author string) []byte {
	b = jsontext.AppendID(append(b, `{"id":`...), r.ID)
	b = jsontext.AppendPosition(append(b, `,"position":`...), r.Position)
	b = jsontext.AppendString(append(b, `,"kind":`...), r.WrittenKind())
	b = jsontext.AppendEntities(append(b, `,"entities":`...), r.Entities)
	b = strconv.AppendInt(append(b, `,"time":`...), r.Time, 10)
	b = jsontext.AppendString(append(b, `,"author":`...), author)
	b = jsontext.AppendString(append(b, `,"text":`...), clinic.Describe(r))
	if r.Struck {
		b = append(b, `,"struck":true`...)
	}
	if r.Missing {
		return append(b, `,"missing":true}`...)
	}
	return append(append(append(b, `,"body":`...), r.Body...), '}')
}
