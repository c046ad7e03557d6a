package export

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/service/export/jsontext"
)

// These keep a line within event.MaxLine. Any lacked writes that are not named stay missing at the site that imports it.
const (
	mostRanges  = 200
	mostKeptOut = 100
	mostNotices = 40
	mostSpells  = 40
	mostTerms   = 50
	// MostNamedWrites bounds the writes in each list of ranges.
	MostNamedWrites = 1 << 20
)

// Gaps is what the first line of an export says is not in it.
type Gaps struct {
	// Own is the last missing position of each term. A site that imports the file sees the other gaps between the lines' own.
	Own       []event.Position `json:"missing_through"`
	Inherited []event.Position `json:"former_missing_through"` // of the sites that this one had imported
	// Writes has the ends of each range of missing writes that may never have had a position. A site knows its gaps by position, so
	// they are given those of a made-up term, which is last in Own. A later import that brings them closes the gap.
	Writes [][2]event.ID `json:"missing_writes"`
	// Unnamed has a made-up position for each loss whose writes cannot be named, or even counted.
	Unnamed []event.Position `json:"missing_unnamed"`
	// DamagedBy is when a server's damaged disk was read, in Unix milliseconds. Whatever it lost was written before that.
	DamagedBy int64 `json:"damaged_by"`
	// FormerWrites is the same for the made-up terms in Inherited.
	FormerWrites []StoodFor `json:"former_missing_writes"`
	// Through is the last position that the file has in each of its last terms, and Unplaced its writes that have none.
	// They say what is not in it if it is cut.
	Through  []event.Position `json:"export_through"`
	Unplaced [][2]event.ID    `json:"export_unplaced"`
	// Unused is positions that hold no record, and are no gaps. If they are many, the next lines have the rest.
	Unused [][2]event.Position `json:"unused_positions"`
	// Spells is when records may have been lost with no trace.
	Spells []Spell `json:"blind_spells"`
	// These are a roster.KeptOut.
	Void     [][2]event.Position `json:"void_positions"`
	Held     [][2]event.ID       `json:"held_writes"`
	Rejected [][2]event.ID       `json:"rejected_writes"`
	Notices  []roster.Notice     `json:"revocations"`
	Phones   []string            `json:"revoked_phones"`
}

// A Spell is a roster.BlindSpell, with its term as that term's first position.
type Spell struct {
	Before event.Position `json:"before"`
	Until  int64          `json:"until"`
	Phones int            `json:"phones"`
}

// StoodFor is the writes that a made-up term stands for.
type StoodFor struct {
	Through event.Position `json:"through"`
	Writes  [][2]event.ID  `json:"writes"`
}

// GapsOf takes the missing positions of a site, those of the sites that it had imported, and what it omits besides.
func GapsOf(own, inherited event.Spans, omitted history.Omitted) Gaps {
	g := Gaps{
		Own: lastOf(own), Inherited: lastOf(inherited), Writes: endsOf(omitted.Lacked, mostRanges),
		Held: endsOf(omitted.Held, mostKeptOut), Rejected: endsOf(omitted.Rejected, mostKeptOut),
		Notices: tail(omitted.Notices, mostNotices),
		Through: tail(lastOf(omitted.Listed), mostTerms), Unplaced: endsOf(omitted.Unplaced, mostRanges),
	}
	for _, phone := range tail(omitted.Phones, mostKeptOut) {
		g.Phones = append(g.Phones, fmt.Sprintf("%08x", uint32(phone)))
	}
	for _, spell := range tail(omitted.BlindSpells, mostSpells) {
		g.Spells = append(g.Spells, Spell{event.Position{Term: spell.Before, Seq: 1}, spell.Until, spell.Phones})
	}
	g.FormerWrites = stoodFor(g.Inherited, omitted.FormerLacked, mostRanges-len(g.Writes))
	if len(omitted.Lacked) > 0 {
		term := MadeUpTerm(omitted.NextTerm, omitted.Lacked)
		g.Own = append(g.Own, event.Position{Term: term, Seq: uint32(min(int64(omitted.Lacked.Len()), event.MaxSeq))})
	}
	for _, span := range tail(omitted.Void, roster.MostVoidNamed) {
		g.Void = append(g.Void, [2]event.Position{span.First(), span.Last()})
	}
	for _, span := range omitted.Unused {
		g.Unused = append(g.Unused, [2]event.Position{span.First(), span.Last()})
	}
	return g
}

// MadeUpTerm is for positions that stand for something which has none. Anything else gives another term.
func MadeUpTerm(number uint32, standsFor any) event.Term {
	sum := event.Digest(pack.Encode(standsFor))
	return event.NewTerm(number, binary.BigEndian.Uint32(sum[:])|1<<31).WithPageSize(event.MaxPageSize)
}

// RestAfter is the made-up position for whatever followed the part of a history that ends in a term.
func RestAfter(last event.Term) event.Position {
	return event.Position{Term: MadeUpTerm(last.Number()+1, last), Seq: 1}
}

// OnLine is the part that goes on the nth line of a file, from 0.
func (g Gaps) OnLine(n int) (part Gaps) {
	if n == 0 {
		part = g
	}
	part.Unused = g.Unused[min(n*mostKeptOut, len(g.Unused)):min((n+1)*mostKeptOut, len(g.Unused))]
	return part
}

// stoodFor names as many ranges as there is room for. A term takes the room of one.
func stoodFor(gaps []event.Position, lacked []roster.LockedWrites, room int) (all []StoodFor) {
	for _, through := range gaps {
		if i := slices.IndexFunc(lacked, func(l roster.LockedWrites) bool { return l.StandIns == through.Term }); i >= 0 && room > 1 {
			writes := endsOf(lacked[i].IDs, room-1)
			all, room = append(all, StoodFor{through, writes}), room-1-len(writes)
		}
	}
	return all
}

func lastOf(missing event.Spans) (last []event.Position) {
	for _, span := range missing.FromStart() {
		last = append(last, span.Last())
	}
	return tail(last, roster.MostTermsNamed)
}

func tail[T any](list []T, most int) []T { return list[max(0, len(list)-most):] }

func endsOf(ids stretch.Ranges, most int) (ends [][2]event.ID) {
	writes := 0
	for _, r := range ids {
		if writes += r.Len(); writes <= MostNamedWrites && len(ends) < most {
			ends = append(ends, [2]event.ID{r.At(r.From), r.At(r.To)})
		}
	}
	return ends
}

// AddTo adds the gaps, if there are any, to the line that AppendLine has just written.
func (g Gaps) AddTo(b []byte) []byte {
	b = appendList(bytes.TrimSuffix(b, []byte("}\n")), "missing_through", g.Own, jsontext.AppendPosition)
	b = appendList(b, "former_missing_through", g.Inherited, jsontext.AppendPosition)
	b = appendPairs(b, "missing_writes", g.Writes, jsontext.AppendID)
	b = appendList(b, "missing_unnamed", g.Unnamed, jsontext.AppendPosition)
	b = appendTime(b, "damaged_by", g.DamagedBy)
	b = appendList(b, "export_through", g.Through, jsontext.AppendPosition)
	b = appendPairs(b, "export_unplaced", g.Unplaced, jsontext.AppendID)
	b = appendList(b, "former_missing_writes", g.FormerWrites, appendJSON)
	b = appendPairs(b, "unused_positions", g.Unused, jsontext.AppendPosition)
	b = appendList(b, "blind_spells", g.Spells, appendJSON)
	b = appendPairs(b, "void_positions", g.Void, jsontext.AppendPosition)
	b = appendList(b, "revocations", g.Notices, appendJSON)
	b = appendList(b, "revoked_phones", g.Phones, jsontext.AppendString)
	b = appendPairs(b, "held_writes", g.Held, jsontext.AppendID)
	return append(appendPairs(b, "rejected_writes", g.Rejected, jsontext.AppendID), "}\n"...)
}

func appendTime(b []byte, name string, at int64) []byte {
	if at == 0 {
		return b
	}
	return fmt.Appendf(b, ",%q:%d", name, at)
}

func appendJSON[T any](b []byte, item T) []byte {
	text, _ := json.Marshal(item) // positions and ids cannot fail
	return append(b, text...)
}

func appendPairs[T any](b []byte, name string, pairs [][2]T, appendItem func([]byte, T) []byte) []byte {
	return appendList(b, name, pairs, func(b []byte, pair [2]T) []byte {
		return append(appendItem(append(appendItem(append(b, '['), pair[0]), ','), pair[1]), ']')
	})
}
