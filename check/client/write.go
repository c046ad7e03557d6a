// Package client uses Lifeboat as staff and outside systems do, through its commands and its HTTP API,
// and records all that it sends and is told.
package client

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"

	"lifeboat/check/record"
)

// An Entity is a patient, a blood unit or anything else with a chart.
type Entity struct {
	Type string `json:"type"`
	Key  string `json:"key"`
}

func (e Entity) String() string { return e.Type + "/" + e.Key }

// Patient names a patient.
func Patient(key string) Entity { return Entity{"patient", key} }

// A Write is one thing that a client means to record, however often it sends it.
type Write struct {
	Entity
	Also []Entity        `json:"also"`
	Kind string          `json:"kind"`
	Body json.RawMessage `json:"body"`

	Ref  string     `json:"-"`
	Form bool       `json:"-"` // it carries Ref as its form token, so it may be sent again
	Bar  record.Bar `json:"-"`
}

// NewWrite makes a write that is distinct from every other, even one with the same content.
func NewWrite(entity Entity, kind, body string) Write {
	return Write{Entity: entity, Kind: kind, Body: json.RawMessage(body), Ref: rand.Text()[:16]}
}

// line is the write as it is sent. It is put together by hand, as json.Marshal would tidy the body.
func (w Write) line() string {
	var b strings.Builder
	fmt.Fprintf(&b, `{"type":%s,"key":%s,"kind":%s`, quote(w.Type), quote(w.Key), quote(w.Kind))
	if len(w.Also) > 0 {
		fmt.Fprintf(&b, `,"also":%s`, quote(w.Also))
	}
	if w.Form {
		fmt.Fprintf(&b, `,"form":%s`, quote(w.Ref))
	}
	fmt.Fprintf(&b, `,"body":%s}`, w.Body)
	return b.String()
}

func (w Write) entities() []string {
	names := []string{w.String()}
	for _, e := range w.Also {
		names = append(names, e.String())
	}
	return names
}

// digest covers the entities, the kind and every byte of the body.
func (w Write) digest() string {
	return digest(fmt.Appendf(nil, "%q %q %s", w.entities(), w.Kind, w.Body))
}

func (w Write) sent(author string) *record.Sent {
	return &record.Sent{Ref: w.Ref, Author: author, Kind: w.Kind, Entities: w.entities(), Digest: w.digest(), Bar: w.Bar}
}

func digest(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:8])
}

func quote[T string | []Entity](v T) []byte {
	text, _ := json.Marshal(v) // strings always encode
	return text
}
