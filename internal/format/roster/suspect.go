package roster

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A file knows only of the revocations that its phones had heard of. These rules compare it with those who know of more: the
// site itself, or another file. A stolen machine opens a term of its own whenever it starts, so every term that they have
// never heard of may be a thief's.

// A Notice is how an export names the revocation of a server, or a change of kit.
type Notice struct {
	_      struct{}       `cbor:",toarray"`
	Record event.Position `json:"record"` // on the roster
	// Next is the first position that was stamped by a server which knew of it, or else the one that the latest would stamp.
	// It shows whether a file of 0.7.0, which names none, had heard.
	Next event.Position `json:"next,omitzero"`
}

func (n Notice) isIn(notices []Notice) bool {
	return slices.ContainsFunc(notices, func(other Notice) bool { return other.Record == n.Record })
}

// notices names those of this site. It is given the positions that are known to be stamped.
func (r *Roster) notices(stamped event.Spans) (notices []Notice) {
	for _, c := range r.cutOffs {
		notices = append(notices, Notice{Record: c.record, Next: r.nextAfter(c, stamped)})
	}
	return notices
}

func (r *Roster) nextAfter(c cutOff, stamped event.Spans) event.Position {
	void := r.beyondRevocations()
	aware := func(term event.Term) bool {
		return term == c.record.Term || r.logs[term] != nil && r.openedKnowing(term, c)
	}
	for _, s := range stamped.Minus(void).Minus(c.allowed) {
		if aware(s.Term) {
			return s.First()
		}
	}
	for _, s := range slices.Backward(r.Vector()) {
		free := event.Spans{{Term: s.Term, From: 1, To: event.MaxSeq}}.Minus(void).Minus(c.allowed)
		if aware(s.Term) && len(free) > 0 {
			return free[len(free)-1].First()
		}
	}
	return event.Position{}
}

// Suspect is the positions at which a file's lines may be a thief's, although the file does not know it. It is given the
// file's extent, what it says is kept out, and the positions that this site is known to have stamped.
func (r *Roster) Suspect(extent event.Spans, told KeptOut, stamped event.Spans) (suspect event.Spans) {
	unnamed := func(s event.Span) bool {
		return len(told.Void) >= MostVoidNamed && s.Last().Before(told.Void[0].First())
	}
	add := func(by KeptOut, terms event.Spans) {
		suspect = suspect.Union(slices.DeleteFunc(slices.Clone(by.Void.Minus(told.Void)), unnamed))
		if anyUnheard(by.Notices, extent, told) {
			suspect = suspect.Union(inUnknownTerms(extent, terms))
		}
	}
	add(r.KeptOutByRevocations(stamped), r.Vector())
	for _, record := range r.allImports().records {
		add(record.KeptOut, record.Extent)
	}
	return suspect
}

func anyUnheard(notices []Notice, extent event.Spans, told KeptOut) bool {
	return slices.ContainsFunc(notices, func(n Notice) bool { return !n.isIn(told.Notices) && !extent.Has(n.Next) })
}

// inUnknownTerms is the part of an extent whose terms another lacks. If they share no term they are of two sites, and it is empty.
func inUnknownTerms(extent, known event.Spans) event.Spans {
	unknown := slices.DeleteFunc(slices.Clone(extent), func(s event.Span) bool { return len(known.OfTerm(s.Term)) > 0 })
	if len(unknown) == len(extent) {
		return nil
	}
	return unknown
}

// Discredited is the reverse of Suspect: the positions at which a file shows that earlier files' lines may have been a thief's.
func (r *Roster) Discredited(extent event.Spans, told KeptOut) event.Spans {
	discredited, records := told.Void, r.allImports().records
	unnamed := func(s event.Span) bool {
		return len(extent) >= MostTermsNamed && s.Term < extent[len(extent)-MostTermsNamed].Term
	}
	for _, notice := range told.Notices {
		earlier, known := records, extent
		if i := slices.IndexFunc(records, func(record Import) bool { return notice.isIn(record.KeptOut.Notices) }); i >= 0 {
			earlier, known = records[:i], extent.Union(records[i].Extent)
		}
		var unheard event.Spans
		for _, record := range earlier {
			switch {
			case record.Ended || len(record.Found) > 0: // its extent is that of several files
			case record.Extent.Has(notice.Next):
				known = known.Union(record.Extent)
			case record.sharesTermWith(extent):
				unheard = unheard.Union(record.Extent)
			}
		}
		discredited = discredited.Union(slices.DeleteFunc(inUnknownTerms(unheard, known), unnamed))
	}
	return discredited
}

// NewsIn is what the roster should take of another site's file's word on what is kept out. A stolen server can revoke
// phones, so that list goes by the files that have heard of the most revocations of servers.
func (r *Roster) NewsIn(extent event.Spans, told KeptOut) KeptOut {
	news := told.Minus(r.imports.keptOut)
	knowsMore := func(record Import) bool {
		return record.sharesTermWith(extent) && anyUnheard(record.KeptOut.Notices, extent, told)
	}
	if len(news.Notices) > 0 {
		news.Phones = told.Phones
	} else if slices.ContainsFunc(r.imports.records, knowsMore) {
		news.Phones = nil
	}
	return news
}

// noteRevokedPhones follows NewsIn: a record that names a server's revocation has its site's whole list.
func (all *imports) noteRevokedPhones(record Import) {
	if all.toldBy == nil {
		all.toldBy = map[event.PhoneID]Import{}
	}
	for _, phone := range record.KeptOut.Phones {
		if _, told := all.toldBy[phone]; !told {
			all.toldBy[phone] = record
		}
	}
	if len(record.KeptOut.Notices) == 0 {
		return
	}
	all.keptOut.Phones = slices.DeleteFunc(all.keptOut.Phones, func(phone event.PhoneID) bool {
		cleared := all.toldBy[phone].sharesTermWith(record.Extent) && !slices.Contains(record.KeptOut.Phones, phone)
		if cleared {
			delete(all.toldBy, phone)
		}
		return cleared
	})
}

// ToldOfRevoked finds the first import that said of a former site's phone that it had been revoked.
func (r *Roster) ToldOfRevoked(phone event.PhoneID) (Import, bool) {
	record, told := r.imports.toldBy[phone]
	return record, told
}
