package archive

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"lifeboat/internal/format/restricted"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

const version = "lifeboat 1"

// A Source is a history that does not change while it is read.
type Source interface {
	// Entries visits every known entry by position, second stamps included.
	Entries(visit func(*event.Entry) error) error
	// Authors names the site's phones.
	Authors() map[event.PhoneID]string
	// Keyring has the keys of the restricted notes that the site's kit cannot open by itself.
	Keyring() restricted.Keyring
	// SignArchive signs the hash of the lines that are not entries.
	SignArchive(event.Hash) (trust.Cert, trust.Signature)
}

// header is the first line.
type header struct {
	Archive  string             `json:"archive"`
	Standing string             `json:"standing"`
	Authors  map[string]string  `json:"authors"` // by the first part of an event's id
	NoteKeys restricted.Keyring `json:"note_keys,omitempty"`
}

// MaxLine bounds a line. The first is the longest, if it has a key for each of very many imported notes.
const MaxLine = 64 << 20

// KeyringIn gives the keyring in an archive's first line. It is empty for any other line.
func KeyringIn(line []byte) restricted.Keyring {
	var first header
	if json.Unmarshal(line, &first) != nil || first.Archive != version {
		return nil
	}
	return first.NoteKeys
}

// A chartLine sums up one entity's entries.
type chartLine struct {
	Chart       event.Entity `json:"chart"`
	Count       int          `json:"count"`
	Fingerprint event.Hash   `json:"fingerprint"`
	// Bare counts the pictures among them that lack their bodies. No fingerprint shows that.
	Bare int `json:"pictures_missing,omitempty"`
}

// ending is the last line.
type ending struct {
	Server      string `json:"server"`
	Certificate string `json:"certificate"`
	Signature   string `json:"signature"`
}

// charts sums up entries by entity.
type charts map[event.Entity]*chartSum

type chartSum struct {
	event.Fingerprint
	count, bare int
}

func (c charts) add(e *event.Entry) {
	for _, entity := range e.Entities {
		c.addTo(entity, e)
	}
}

func (c charts) addTo(entity event.Entity, e *event.Entry) {
	if c[entity] == nil {
		c[entity] = &chartSum{}
	}
	c[entity].Add(e)
	c[entity].count++
	if e.Bare() {
		c[entity].bare++
	}
}

func (c charts) entities() []event.Entity { return slices.SortedFunc(maps.Keys(c), compareEntities) }

func compareEntities(a, b event.Entity) int {
	return cmp.Or(cmp.Compare(a.Type, b.Type), cmp.Compare(a.Key, b.Key))
}

// Write writes an archive of a history, with its standing in a sentence.
func Write(w io.Writer, src Source, standing string) error {
	return write(w, src, standing, mostSummed)
}

func write(w io.Writer, src Source, standing string, mostCharts int) error {
	out := bufio.NewWriterSize(w, 256<<10)
	signed := sha256.New()
	signedLines := json.NewEncoder(io.MultiWriter(out, signed))
	first := header{Archive: version, Standing: standing, Authors: map[string]string{}, NoteKeys: src.Keyring()}
	for phone, name := range src.Authors() {
		first.Authors[fmt.Sprintf("%08x", uint32(phone))] = name
	}
	if err := signedLines.Encode(first); err != nil {
		return err
	}
	sums := newChartRange(event.Entity{}, mostCharts)
	var line []byte
	err := src.Entries(func(e *event.Entry) error {
		sums.add(e)
		line = append(appendEntry(line[:0], e), '\n')
		_, err := out.Write(line)
		return err
	})
	for err == nil {
		if err = sums.list(signedLines); err != nil || sums.before == nil {
			break
		}
		sums = newChartRange(*sums.before, mostCharts)
		err = src.Entries(func(e *event.Entry) error {
			sums.add(e)
			return nil
		})
	}
	if err != nil {
		return err
	}
	cert, signature := src.SignArchive(event.Hash(signed.Sum(nil)))
	last := ending{hex.EncodeToString(cert.Key[:]), hex.EncodeToString(cert.Proof()), hex.EncodeToString(signature[:])}
	if err := json.NewEncoder(out).Encode(last); err != nil {
		return err
	}
	return out.Flush()
}
