package codec

import (
	"encoding/base64"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"lifeboat/internal/model/event"
)

// A sampler makes entries of a small ward, with a share of oddities in every field.
type sampler struct {
	*rand.Rand
	odd     float64
	term    event.Term
	now     int64
	authors []sampleAuthor
	counts  map[event.Entity]uint32
	orders  []string
}

type sampleAuthor struct {
	id   event.ID
	skew int64
	seen event.Seen
}

// sample makes n entries, with no stamps if first is 0.
func sample(seed uint64, first uint32, n int, odd float64) []event.Entry {
	s := &sampler{Rand: rand.New(rand.NewPCG(seed, 1)), odd: odd, now: 1_800_000_000_000, counts: map[event.Entity]uint32{}}
	s.term = event.NewTerm(3, s.Uint32()).WithPageSize(64)
	for range 1 + s.IntN(24) {
		s.authors = append(s.authors, sampleAuthor{id: s.id(), skew: s.Int64N(90_000) * int64(seed%2)})
	}
	entries := make([]event.Entry, n)
	for i := range entries {
		if entries[i].Event = s.event(first + uint32(i)); first > 0 {
			s.stamp(&entries[i], first+uint32(i))
		}
	}
	return entries
}

func oneOf[T any](s *sampler, options ...T) T { return options[s.IntN(len(options))] }

func (s *sampler) oddly() bool { return s.Float64() < s.odd }

func (s *sampler) extreme() int64 {
	return oneOf(s, 0, -1, math.MinInt64, math.MaxInt64, s.Int64()>>s.IntN(64), -s.Int64()>>s.IntN(64))
}

func (s *sampler) id() event.ID {
	id := event.ID{Phone: event.PhoneID(s.Uint32()), Boot: s.Uint64() >> 16, Counter: 1 + s.Uint32N(500)}
	if s.oddly() {
		id = event.ID{Phone: oneOf[event.PhoneID](s, 0, math.MaxUint32), Boot: oneOf[uint64](s, 0, 1<<48-1), Counter: math.MaxUint32}
	}
	return id
}

func (s *sampler) event(seq uint32) event.Event {
	who := s.IntN(len(s.authors))
	a := &s.authors[who]
	if a.id.Counter++; a.id.Counter == 0 || s.oddly() {
		a.id.Counter = max(1, s.Uint32()>>s.IntN(32))
	}
	if s.IntN(8) == 0 {
		a.seen = event.Seen{All: s.spans(seq), Essential: oneOf(s, nil, a.seen.All, s.spans(seq))}
	}
	s.now += s.Int64N(700)
	patient := who%3 + 3*s.IntN(6)
	e := event.Event{ID: a.id, Time: s.now + a.skew, Seen: a.seen, Entities: []event.Entity{{Type: "patient", Key: fmt.Sprint("P-", 100+patient)}}}
	e.Kind, e.Body = s.body(who, patient)
	if e.Kind == "dose" && s.IntN(4) == 0 {
		e.Entities = append(e.Entities, event.Entity{Type: "unit", Key: s.uuid()})
	}
	s.distort(&e)
	return e
}

func (s *sampler) distort(e *event.Event) {
	if s.oddly() {
		e.Time = oneOf(s, s.extreme(), e.Time-3600_000)
	}
	if s.oddly() {
		e.After = s.id()
		e.After.Phone = oneOf(s, e.After.Phone, e.ID.Phone)
	}
	if s.oddly() {
		e.Kind, e.Seen = s.name(), event.Seen{}
	}
	if s.oddly() {
		e.Entities = make([]event.Entity, oneOf(s, 0, 1, 3, event.MaxEntities))
		for i := range e.Entities {
			e.Entities[i] = event.Entity{Type: oneOf(s, "unit", s.name()), Key: s.name()}
		}
	}
	if s.oddly() {
		at := s.IntN(len(e.Body))
		e.Body = oneOf(s, nil, e.Body[:at+1], fmt.Append(e.Body[:at:at], s.oddText(), string(e.Body[at:])),
			fmt.Appendf(nil, `{ %q : %s, "a":["%s",""]}`, s.oddText(), s.oddText(), s.oddText()))
	}
}

func (s *sampler) stamp(e *event.Entry, seq uint32) {
	e.Position, e.Stamped = event.Position{Term: s.term, Seq: seq}, s.now/1000
	e.Essential, e.Counts = (e.Kind == "order") != s.oddly(), make([]uint32, len(e.Entities))
	if s.oddly() {
		e.Stamped = s.extreme()
	}
	for i, entity := range e.Entities {
		if s.counts[entity] = min(s.counts[entity]+1, event.MaxSeq); s.oddly() {
			s.counts[entity] = oneOf(s, 0, event.MaxSeq, s.Uint32N(1000))
		}
		e.Counts[i] = s.counts[entity]
	}
}

func (s *sampler) spans(seq uint32) event.Spans {
	list := []event.Span{{Term: s.term, From: 1, To: max(1, oneOf(s, seq, seq&^63, seq/100*100))}}
	for s.oddly() && len(list) < event.MaxSeenSpans {
		from := 1 + s.Uint32N(event.MaxSeq)>>s.IntN(31)
		term := oneOf(s, s.term, 1, math.MaxUint64, event.Term(s.Uint64()|1))
		list = append(list, event.Span{Term: term, From: from, To: oneOf(s, from, event.MaxSeq)})
	}
	return event.SpansOf(list...)
}

func (s *sampler) body(who, patient int) (kind string, body []byte) {
	drug := oneOf(s, patient%4, patient%4, s.IntN(4))
	switch at := time.UnixMilli(s.now - s.Int64N(9000)).UTC(); s.IntN(4) {
	case 0:
		return "vitals", fmt.Appendf(nil, `{"pulse":%d,"weight":%d.%d,"low":%d,"high":%d,"n":%d%s}`, 60+9*patient+s.IntN(9),
			patient*17%90, s.now/30_000%10, s.now%997, s.now%997+40, len(s.orders), oneOf(s, "", `,"alert":true`, `,"alert":null`))
	case 1:
		s.orders = append(s.orders, s.uuid())
		return "order", fmt.Appendf(nil, `{"id":%q,"drug":"drug %c","dose":"%d mg"}`, s.orders[len(s.orders)-1], 'A'+drug, 25<<drug)
	case 2:
		return "dose", fmt.Appendf(nil, `{"order":%q,"at":%q,"ms":%d,"by":"Nurse %c"}`,
			oneOf(s, append(s.orders, "")...), at.Format(time.RFC3339), at.UnixMilli(), 'A'+who)
	default:
		return "note", fmt.Appendf(nil, `{"text":"%s %s"}`, s.sentence(), s.sentence())
	}
}

func (s *sampler) sentence() string {
	if s.IntN(4) == 0 {
		return oneOf(s, "Seen on the evening round with the family.", "No change to the plan of care today.")
	}
	return fmt.Sprintf("%s %s at %02d:%02d, %s.", oneOf(s, "Wound", "Dressing", "Drain", "Рана", "伤口"),
		oneOf(s, "clean", "soaked", "changed", "checked", "intraoperatively irrigated"), s.IntN(24), s.IntN(60),
		oneOf(s, fmt.Sprintf("pain %d/10", s.IntN(11)), "sleeping", "afebrile"))
}

func (s *sampler) uuid() string {
	b := s.noise(16)
	b[6], b[8] = b[6]&0xf|oneOf[byte](s, 0x40, 0x40, 0x30), b[8]&0x3f|0x80
	return fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:])
}

func (s *sampler) noise(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(s.Uint32())
	}
	return b
}

// oddTexts are at the edges of what the scanner takes for words, numbers, times and codes.
var oddTexts = []string{
	"", " ", "-", "-0", "-0.0", "-0.001", "-007", "00", "0.", "1e9", "1.2.3", "3.14159265358979", "9223372036854775808",
	"-9223372036854775808", "999999999999999999.9", "1234567890123", "0000-01-01", "9999-12-31T23:59:59.999999", "2026-02-30",
	"1969-12-31 23:59:59", "2026-03-01T10:20:30.400+02:00", "2026-03-01T10:20", "2026-03-01 10:20", "24:00", "23:59:60", "10:20:30",
	`\`, `\"`, `\u`, `\u0431\u0432`, `\ud83d\ude00`, "\x00", "\xff\xfe", "é", "ไทย", `"`, "}}", "{{", `":`, "K7Q2M9XA", "k7q2m9xa",
	strings.Repeat("a", 300), strings.Repeat("7", 40), strings.Repeat("!", 300), ". A sentence that is long enough to be a phrase. ",
}

func (s *sampler) oddText() (text string) {
	for range 1 + s.IntN(3) {
		noise := s.noise(s.IntN(60))
		text += oneOf(s, oneOf(s, oddTexts...), oneOf(s, oddTexts...), oneOf(s, string(noise), fmt.Sprintf(" %x", noise),
			fmt.Sprintf(" %X", noise), base64.StdEncoding.EncodeToString(noise), base64.URLEncoding.EncodeToString(noise)))
	}
	return text
}

func (s *sampler) name() string {
	text := s.oddText()
	return text[:min(len(text), event.MaxName)]
}
