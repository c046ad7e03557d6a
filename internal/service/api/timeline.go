package api

import (
	"bufio"
	"encoding/gob"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"net/http"
	"strconv"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
	"lifeboat/internal/service/export/jsontext"
	"lifeboat/internal/service/spool"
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
	english.Fill(c)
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
	b = jsontext.AppendString(append(b, `,"text":`...), english.Of(clinic.Describe(r)))
	if r.Entry != nil && r.Entry.Fields.WrittenWhile(event.WithoutPIN) {
		b = append(b, `,"without_pin":true`...)
	}
	if r.Struck {
		b = append(b, `,"struck":true`...)
	}
	if r.Missing {
		return append(b, `,"missing":true}`...)
	}
	return append(append(append(b, `,"body":`...), r.Body...), '}')
}

// spill writes some records to the disk, and only then yields them. So the pages that they came from need not stay in memory.
func (a *api) spill(records iter.Seq[*record.Record], yield func(*record.Record) bool) (err error) {
	type line struct {
		Entry      *event.Entry
		WrongClock bool
	}
	file, err := spool.New(a.host.Dir())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Discard()) }()
	var zone *time.Location
	written := 0
	encoder := gob.NewEncoder(file)
	for r := range records {
		if err := encoder.Encode(line{r.Entry, r.WrongClock}); err != nil {
			return err
		}
		zone = r.Zone
		written++
	}
	return file.ReadBack(func(from io.Reader) error {
		decoder := gob.NewDecoder(from)
		for range written {
			var l line
			if err := decoder.Decode(&l); err != nil {
				return err
			}
			r := record.NewRecord(l.Entry)
			r.Zone = zone
			r.WrongClock = l.WrongClock
			if !yield(r) {
				break
			}
		}
		return nil
	})
}
