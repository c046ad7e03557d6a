// Package clinictest writes small histories for tests of the fold and of what is built on it.
package clinictest

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

// A Story is a history in the making. A phone holds all of it when it writes, unless the phone is offline.
type Story struct {
	Entries  []event.Entry
	Now      time.Time // each write moves it on by a minute
	SiteZone string
	// PhoneWards has the ward of each phone that has one.
	PhoneWards map[event.PhoneID]string

	term    event.Term
	seq     uint32
	written event.Spans
	offline map[event.PhoneID]event.Spans
}

// New starts a story at 02:00 UTC.
func New() *Story {
	return &Story{
		Now:     time.Date(2026, time.March, 1, 2, 0, 0, 0, time.UTC),
		term:    event.NewTerm(1, 0),
		offline: map[event.PhoneID]event.Spans{},
	}
}

// Offline stops a phone from seeing anything more.
func (s *Story) Offline(phone event.PhoneID) { s.offline[phone] = slices.Clone(s.written) }

// NewTerm has a new server stamp what follows.
func (s *Story) NewTerm() {
	s.term = event.NewTerm(s.term.Number()+1, 0)
	s.seq = 0
}

// NextID is the id of the write that is n after the next one, if the phone makes it.
func (s *Story) NextID(phone event.PhoneID, n int) event.ID {
	return event.ID{Phone: phone, Boot: uint64(len(s.Entries) + n), Counter: 1}
}

// Write stamps an event on the entities with the given keys, separated by spaces. A key that starts with G is a
// blood unit's, and any other a patient's. An empty body makes an entry that is known to be missing.
func (s *Story) Write(phone event.PhoneID, keys, kind, body string, args ...any) event.ID {
	seen, ok := s.offline[phone]
	if !ok {
		seen = slices.Clone(s.written)
	}
	s.seq++
	e := event.Entry{
		Event:    event.Event{ID: s.NextID(phone, 0), Time: s.Now.UnixMilli(), Kind: kind, Seen: event.Seen{All: seen}},
		Position: event.Position{Term: s.term, Seq: s.seq},
		Stamped:  s.Now.Unix(),
	}
	e.Fields = e.Fields.WithCircumstances(event.Write{Kind: kind}.Circumstances())
	for key := range strings.FieldsSeq(keys) {
		e.Entities = append(e.Entities, Entity(key))
		e.Counts = append(e.Counts, s.count(Entity(key))+1)
	}
	if len(args) > 0 {
		body = fmt.Sprintf(body, args...)
	}
	if body != "" {
		e.Body = []byte(body)
	}
	s.Entries = append(s.Entries, e)
	s.written = s.written.Extend(e.Position.Span())
	s.Now = s.Now.Add(time.Minute)
	return e.ID
}

// count is how many entries an entity has in the present term.
func (s *Story) count(entity event.Entity) uint32 {
	for _, e := range slices.Backward(s.Entries) {
		if i := slices.Index(e.Entities, entity); i >= 0 && i < len(e.Counts) && e.Position.Term == s.term {
			return e.Counts[i]
		}
	}
	return 0
}

// Entity is the entity that Write takes a key for.
func Entity(key string) event.Entity {
	if strings.HasPrefix(key, "G") {
		return event.Entity{Type: "blood_unit", Key: key}
	}
	return event.Entity{Type: "patient", Key: key}
}

// Read gives one entity's entries.
func (s *Story) Read(entity event.Entity) ([]event.Entry, error) {
	var entries []event.Entry
	for _, e := range s.Entries {
		if slices.Contains(e.Entities, entity) {
			entries = append(entries, e)
		}
	}
	return entries, nil
}

// Stretches gives the entries whose bodies are held, in pieces so small that every story has several.
func (s *Story) Stretches() (stretches []func() ([]*event.Entry, error), _ error) {
	var held []*event.Entry
	for i := range s.Entries {
		if s.Entries[i].Body != nil {
			held = append(held, &s.Entries[i])
		}
	}
	for piece := range slices.Chunk(held, 1+len(held)/10) {
		stretches = append(stretches, func() ([]*event.Entry, error) { return piece, nil })
	}
	return stretches, nil
}

// Thin is Read as an event.ChartReader. It shows the thinner a few entries at a time.
func (s *Story) Thin(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
	entries, err := s.Read(entity)
	return thinned(entries, thin), err
}

func thinned(entries []event.Entry, thin event.Thinner) (kept []event.Entry) {
	if thin == nil {
		return entries
	}
	for page := range slices.Chunk(entries, 3+len(entries)/20) {
		kept = thin(append(kept, page...))
	}
	return kept
}

// HeldCharts gives a reader of one entity's entries whose bodies are held.
func (s *Story) HeldCharts() event.ChartReader {
	return func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
		entries, err := s.Read(entity)
		return thinned(slices.DeleteFunc(entries, func(e event.Entry) bool { return e.Body == nil }), thin), err
	}
}

// Named is every entity of the story, some more than once.
func (s *Story) Named() (entities []event.Entity) {
	for _, e := range s.Entries {
		entities = append(entities, e.Entities...)
	}
	return entities
}

// Author names a phone by its number.
func (s *Story) Author(id event.ID) string { return fmt.Sprint("phone ", id.Phone) }

// EntitiesWhere is some of Named, as a server's snapshot gives it.
func (s *Story) EntitiesWhere(wanted func(event.Entity) bool) iter.Seq2[event.Entity, error] {
	return func(yield func(event.Entity, error) bool) {
		for _, entity := range s.Named() {
			if wanted(entity) && !yield(entity, nil) {
				return
			}
		}
	}
}

// Kin gives the entities that must be read with one, as a server's snapshot does.
func (s *Story) Kin(entity event.Entity) ([]event.Entity, error) { return s.SiteKin()(entity), nil }

// SiteKin is the Kin of a clinic.Site, for the story so far.
func (s *Story) SiteKin() func(event.Entity) []event.Entity {
	var index clinic.Index
	for _, entity := range s.Named() {
		index.Add(entity)
	}
	return index.Kin
}

// Merged is a story in which many phones each register a patient with an allergy, and all are then merged in one row.
func Merged(keys int) *Story {
	s := New()
	phone := func(i int) event.PhoneID { return event.PhoneID(1 + i%140) }
	for i := range keys {
		key := fmt.Sprint("P-", i)
		s.Write(phone(i), key, record.KindRegister, `{"name":"Name %d","blood_group":"O+"}`, i)
		s.Write(phone(i), key, record.KindAllergy, `{"substance":"drug %d"}`, i)
		if i > 0 {
			s.Write(phone(i), fmt.Sprint("P-", i-1, " ", key), record.KindMerge, `{"into":%q}`, key)
		}
		s.Write(phone(i+1), key, record.KindTriage, `{"category":"red"}`)
	}
	return s
}

// Zone names the site's time zone.
func (s *Story) Zone() string { return cmp.Or(s.SiteZone, "UTC") }

// Ward is that of the phone that wrote an event.
func (s *Story) Ward(id event.ID) string { return s.PhoneWards[id.Phone] }

// Wards are those that have a phone.
func (s *Story) Wards() []string { return slices.Compact(slices.Sorted(maps.Values(s.PhoneWards))) }

// Unheard is empty, since a story has no roster.
func (s *Story) Unheard() map[event.Term][]event.Unheard { return nil }

// Holdings claims nothing, so each new term follows the loss of a server.
func (s *Story) Holdings() roster.Holdings {
	return func(event.Term) roster.Holding { return roster.Holding{} }
}

// CopiedPhones is empty, since each of a story's writes has a boot of its own.
func (s *Story) CopiedPhones() []event.PhoneID { return nil }

// BlindSpells is empty.
func (s *Story) BlindSpells() []roster.BlindSpell { return nil }

// Unended is empty.
func (s *Story) Unended() roster.Unended { return roster.Unended{} }

// WrittenOff is empty.
func (s *Story) WrittenOff() event.Spans { return nil }

// Sought is empty.
func (s *Story) Sought(_, _ event.Entity) event.Spans { return nil }

// Cleared is empty.
func (s *Story) Cleared(_, _ event.Entity) event.Spans { return nil }

// Drugs is empty: the site has no drugs of its own.
func (s *Story) Drugs() string { return "" }

// Scores is empty, which stands for the default table.
func (s *Story) Scores() string { return "" }

// DrugClasses is empty, which stands for the default table.
func (s *Story) DrugClasses() string { return "" }

// Awaiting says that the story has all its records.
func (s *Story) Awaiting() (rebuilding bool, silences []silence.Silence) { return false, nil }
