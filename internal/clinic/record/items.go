package record

import (
	"slices"

	"lifeboat/internal/clinic/kinds"
)

// FieldCloses has the Identity of the item that a record ends. So it means the same at every site that has a copy of that.
const FieldCloses = "closes"

// ListedKinds are those whose records are items of a list at the head of a chart, in the order of their lists.
var ListedKinds = slices.SortedFunc(
	slices.Values(kinds.Where(func(d *kinds.Descriptor) bool { return d.List != nil })),
	func(a, b string) int { return kinds.Of(a).List.Place - kinds.Of(b).List.Place })

// An Item is something that is true of a patient until a record ends it, such as an injury or a drain. A discharge does not:
// a fixator goes home with its patient.
type Item struct {
	*Record
	// Closer is the first record to have ended it, or nil.
	Closer *Record
}

// InOwnFields reports whether a record of a listed kind is written as its descriptor says. Another system may have used the
// kind's name for something of its own, which is then only shown.
func (r *Record) InOwnFields() bool {
	given := func(f kinds.Field) bool { return (f.Required || f.Name == FieldCloses) && r.Field(f.Name) != "" }
	return r.Field("resourceType") == "" && slices.ContainsFunc(r.Descriptor().Fields, given)
}

// Closes names the item that the record ends, if it ends one.
func (r *Record) Closes() string {
	if r.Descriptor().List == nil {
		return ""
	}
	return r.Field(FieldCloses)
}

// IsItem reports whether the record begins one.
func (r *Record) IsItem() bool {
	return r.Descriptor().List != nil && r.InOwnFields() && r.Closes() == ""
}

// Items gives a chart's, list by list and in order of care.
func (h History) Items() (items []Item) {
	for _, kind := range ListedKinds {
		records := h.Of(kind)
		slices.SortStableFunc(records, ByTime)
		closers := map[string]*Record{}
		for _, r := range slices.Backward(records) {
			if name := r.Closes(); name != "" {
				closers[name] = r
			}
		}
		for _, r := range records {
			if r.IsItem() {
				items = append(items, Item{Record: r, Closer: closers[r.Identity()]})
			}
		}
	}
	return items
}
