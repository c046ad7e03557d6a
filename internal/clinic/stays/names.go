package stays

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// New is what an arrival, or a filing, gives as its `stay` to say that it begins one.
const New = "new"

// names holds what staff have said of which stay each record is in: by a filing, or else by the record's own `stay`.
type names struct {
	history record.History
	byID    map[event.ID]*record.Record // filled in when it is first needed
	byText  map[string]*record.Record   // the names that have been looked up
	// filed gives the record whose stay a filing put each record in. One that begins a stay is given as itself.
	filed map[*record.Record]*record.Record
	// filings gives the filing that did so.
	filings map[event.ID]*record.Record
}

func readNames(h record.History, k record.Knowledge) names {
	n := names{history: h, byID: map[event.ID]*record.Record{}, byText: map[string]*record.Record{}, filed: map[*record.Record]*record.Record{}}
	filings := h.Of(record.KindFiling)
	targets := map[*record.Record]*record.Record{}
	for _, filing := range filings {
		targets[filing] = n.find(filing.Field("stay"))
		if listed := n.listedIn(filing); filing.Field("stay") == New && len(listed) > 0 {
			targets[filing] = slices.MinFunc(listed, record.ByTimeOfCare)
		}
	}
	filings = slices.DeleteFunc(filings, func(filing *record.Record) bool { return targets[filing] == nil })
	n.filings = k.AgreedFilings(filings, "stay")
	for id, filing := range n.filings {
		if r := n.withID(id); r != nil {
			n.filed[r] = targets[filing]
		}
	}
	return n
}

// listedIn gives those of a filing's records that are on the chart.
func (n names) listedIn(filing *record.Record) (listed record.History) {
	for _, id := range filing.MovedRecords() {
		if r := n.withID(id); r != nil {
			listed = append(listed, r)
		}
	}
	return listed
}

// withID gives the record with an id, or nil if it is struck or not on the chart.
func (n names) withID(id event.ID) *record.Record {
	if len(n.byID) == 0 {
		for _, r := range n.history {
			if !r.Struck {
				n.byID[r.ID] = r
			}
		}
	}
	return n.byID[id]
}

// find gives the record that a stay's name refers to, or nil.
func (n names) find(name string) *record.Record {
	r, known := n.byText[name]
	if !known {
		var id event.ID
		if name != "" && id.UnmarshalText([]byte(name)) == nil {
			r = n.withID(id)
		}
		n.byText[name] = r
	}
	return r
}

// isNew reports whether staff have said that a record begins a stay.
func (n names) isNew(r *record.Record) bool {
	if target := n.filed[r]; target != nil {
		return target == r
	}
	return r.Kind == record.KindRegister && r.Field("stay") == New
}

// named gives the other record whose stay staff have put a record in, or nil.
func (n names) named(r *record.Record) *record.Record {
	target := n.filed[r]
	if target == nil {
		target = n.find(r.Field("stay"))
	}
	if target == r {
		return nil
	}
	return target
}
