package rescue

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/export"
)

// These read back what export.GapsOf has put on a file's first line.

// locked is the missing writes that it names, if any.
func (in *lineFields) locked() (*roster.LockedWrites, error) {
	ids, err := rangesIn("missing_writes", in.Writes)
	switch {
	case len(ids) == 0:
		return nil, err
	case len(in.Own) == 0:
		return nil, malformed("missing_writes")
	}
	return &roster.LockedWrites{IDs: ids, StandIns: in.Own[len(in.Own)-1].Term}, nil
}

// formerLocked is the same for the sites that the file's own had imported.
func (in *lineFields) formerLocked() (all []roster.LockedWrites, _ error) {
	for _, former := range in.FormerWrites {
		ids, err := rangesIn("former_missing_writes", former.Writes)
		if err != nil || !slices.Contains(in.Inherited, former.Through) {
			return nil, malformed("former_missing_writes")
		}
		all = append(all, roster.LockedWrites{IDs: ids, StandIns: former.Through.Term})
	}
	return all, nil
}

func (in *lineFields) blindSpells() (spells []roster.BlindSpell, _ error) {
	for _, spell := range in.Spells {
		if impossible(spell.Before) || spell.Until <= 0 || spell.Phones < event.SafeCopies {
			return nil, malformed("blind_spells")
		}
		spells = append(spells, roster.BlindSpell{Before: spell.Before.Term, Until: spell.Until, Phones: spell.Phones})
	}
	return spells, nil
}

func positionsIn(field string, pairs [][2]event.Position) (event.Spans, error) {
	var spans []event.Span
	for _, ends := range pairs {
		span := event.Span{Term: ends[0].Term, From: ends[0].Seq, To: ends[1].Seq}
		if span.Term == 0 || span.Term != ends[1].Term || !span.Valid() {
			return nil, malformed(field)
		}
		spans = append(spans, span)
	}
	return event.SpansOf(spans...), nil
}

func (in *lineFields) keptOut() (roster.KeptOut, error) {
	void, errVoid := positionsIn("void_positions", in.Void)
	var phones []event.PhoneID
	for _, text := range in.Phones {
		phone, err := strconv.ParseUint(text, 16, 32)
		if err != nil || phone == 0 {
			return roster.KeptOut{}, malformed("revoked_phones")
		}
		phones = append(phones, event.PhoneID(phone))
	}
	held, errHeld := rangesIn("held_writes", in.Held)
	rejected, errRejected := rangesIn("rejected_writes", in.Rejected)
	return roster.KeptOut{Void: void, Held: held, Rejected: rejected, Notices: in.Notices, Phones: phones}, errors.Join(errVoid, errHeld, errRejected)
}

// rangesIn takes writes through the API too, which Ranges.Valid does not.
func rangesIn(field string, pairs [][2]event.ID) (ids stretch.Ranges, _ error) {
	for _, ends := range pairs {
		r := stretch.Only(ends[0])
		if r.To = ends[1].Counter; r.At(r.To) != ends[1] || r.From == 0 || r.From > r.To || r.To > math.MaxInt32 {
			return nil, malformed(field)
		}
		ids = append(ids, r)
	}
	if !slices.Equal(ids, stretch.RangesOf(slices.Clone(ids)...)) || ids.Len() > export.MostNamedWrites {
		return nil, malformed(field)
	}
	return ids, nil
}

func malformed(field string) error { return fmt.Errorf("%q is not as an export writes it", field) }
