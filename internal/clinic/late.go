package clinic

import (
	"cmp"
	"slices"
	"strings"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// lateArrivals raises doses and allergies that others may have acted without.
func lateArrivals(in *record.Inbox, k record.Knowledge, h record.History, list *drugs.List) {
	late, unseen := lateRecords(k, in.Site.Holdings, h, list)
	open := openCourses(in, k, late.Of(record.KindDose), h.Of(record.KindAcknowledge))
	isOpen := map[*record.Record]bool{}
	for _, r := range slices.Concat(open...) {
		isOpen[r] = true
	}
	shared := len(isOpen) > record.FewLateDoses && !in.Site.EachLateDose
	if shared {
		raiseShared(in, open)
	}
	for _, r := range late {
		headline := phrase.Say("alert.late")
		if unseen[r] {
			headline = phrase.Say("alert.unseen")
		}
		switch {
		case r.Kind == record.KindAllergy:
			in.Raise(record.AlertLate, headline, record.History{r}, Describe)
		case in.Site.EachLateDose || isOpen[r] && !shared:
			in.Raise(record.AlertLate, headline, record.History{r}, Describe).Acknowledged = !isOpen[r]
		}
	}
}

// lateRecords picks out the late doses and allergies. One that colleagues could see without a server is late only if one of
// them acted without it. Any other is late if it was slow to reach a server, or was missed after a server's loss.
// Of those, unseen has the ones that a server had on time, and that were missed by a colleague who had no server.
func lateRecords(k record.Knowledge, holdings roster.Holdings, h record.History, list *drugs.List) (late record.History, unseen map[*record.Record]bool) {
	unseen = map[*record.Record]bool{}
	records := h.Of(record.KindAllergy, record.KindOrder, record.KindDose)
	named := map[event.ID]bool{} // by a colleague
	for _, r := range records {
		for id := range r.Entry.Fields.Edges() {
			named[id] = named[id] || id.Phone != r.ID.Phone
		}
	}
	var next *record.Record       // the next order or dose
	var laterTerms record.History // the first of those in each later term, the latest first
	isLate := func(r *record.Record) (late bool, by *record.Record) {
		if r.Position.Seq == 0 || named[r.ID] || r.Entry.Fields.WrittenWhile(event.InTouch) {
			return list.Overlooked(r), laterTerms.Last()
		}
		by = missedBy(k, holdings, laterTerms, r)
		return r.SlowToArrive() || by != nil, by
	}
	for _, r := range slices.Backward(records) {
		if next != nil && next.Place().Term > r.Place().Term && next != laterTerms.Last() {
			laterTerms = append(laterTerms, next)
		}
		if r.Kind != record.KindOrder {
			if is, by := isLate(r); is {
				late = append(late, r)
				unseen[r] = offline(by) && !offline(r) && !r.SlowToArrive()
			}
		}
		if r.Kind != record.KindAllergy && r.Position.Seq != 0 {
			next = r
		}
	}
	slices.Reverse(late)
	return late, unseen
}

func offline(r *record.Record) bool { return r != nil && r.Entry.Fields.WrittenWhile(event.NoServer) }

// missedBy gives an order or a dose of a later term that was written without a record which its author could not have been
// shown: the author had no server, or one that is not known to have held it. The search ends at the first author who had seen it.
func missedBy(k record.Knowledge, holdings roster.Holdings, laterTerms record.History, old *record.Record) *record.Record {
	for _, next := range slices.Backward(laterTerms) {
		if k.Saw(next, old) || old.Kind != record.KindAllergy && next.Time-old.Time >= record.DoseMatters.Milliseconds() {
			break
		}
		if offline(next) || next.SlowToArrive() || !holdings.Had(next.Place().Term, old.Position) && !serverHad(next, old) {
			return next
		}
	}
	return nil
}

// serverHad reports whether an outside write says that its server held an earlier record. It names only the newest terms, but
// their openings told that server of the older ones.
func serverHad(outside, old *record.Record) bool {
	known := outside.Entry.Seen.Essential
	return outside.Entry.NothingLacked() &&
		(known.Has(old.Position) || len(known) == event.SeenTerms && old.Position.Term < known[0].Term)
}

// courses sorts doses by drug, with those given apart from those withheld. In each course the latest comes first.
func courses(doses record.History) (all []record.History) {
	type course struct {
		drug  string
		given bool
	}
	index := map[course]int{}
	at := make(map[*record.Record]int64, len(doses))
	for _, r := range slices.Backward(doses) {
		c := course{cmp.Or(drugs.DrugOf(r), r.Field("order")), drugs.Given(r)}
		if _, known := index[c]; !known {
			index[c] = len(all)
			all = append(all, nil)
		}
		at[r] = r.At()
		all[index[c]] = append(all[index[c]], r)
	}
	for _, course := range all {
		slices.SortStableFunc(course, func(a, b *record.Record) int { return cmp.Compare(at[b], at[a]) })
	}
	return all
}

// openCourses gives the late doses that nobody has acknowledged. Acknowledging a shared alert covers each dose that it
// names, and the earlier ones of that course which its author held: one that turns up afterwards is raised.
func openCourses(in *record.Inbox, k record.Knowledge, doses, acknowledgements record.History) (open []record.History) {
	naming := map[string]record.History{}
	for _, ack := range acknowledgements {
		if ids, shared := strings.CutSuffix(ack.Field("alert"), record.AndEarlier); shared {
			for id := range strings.SplitSeq(strings.TrimPrefix(ids, record.AlertLate+":"), "+") {
				naming[id] = append(naming[id], ack)
			}
		}
	}
	for _, course := range courses(doses) {
		var covering, left record.History
		for _, r := range course {
			id := r.ID.String()
			covering = record.Head(append(covering, naming[id]...), record.Reach(len(doses)))
			held := slices.ContainsFunc(covering, func(ack *record.Record) bool { return k.Saw(ack, r) })
			if !held && naming[id] == nil && !in.Acked[record.AlertLate+":"+id] {
				left = append(left, r)
			}
		}
		if len(left) > 0 {
			open = append(open, left)
		}
	}
	return open
}

// raiseShared names the latest dose of each course, which is what the next one depends on, and counts the rest.
func raiseShared(in *record.Inbox, open []record.History) {
	var latest record.History
	size := map[*record.Record]int{}
	total := 0
	for _, course := range open {
		latest = append(latest, course[0])
		size[course[0]] = len(course)
		total += len(course)
	}
	a := in.Raise(record.AlertLate, phrase.Say("alert.lateDoses", "count", total), latest, func(r *record.Record) phrase.Phrase {
		return phrase.Join(" ", drugs.DescribeDose(r), phrase.When(size[r] > 1, phrase.Say("alert.lastOf", "count", size[r])))
	})
	a.ID += record.AndEarlier
	a.Acknowledged = false
}
