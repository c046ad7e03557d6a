package clinic

import (
	"slices"
	"strings"
)

// A Tick is an item of the daily report that a record has ticked.
type Tick struct {
	// Text is the item's code and then, if the app wrote it, its label, so that a chart can be read without the table.
	Text   string
	Record *Record
}

// Code is the tick's first word.
func (t Tick) Code() string {
	code, _, _ := strings.Cut(t.Text, " ")
	return code
}

// Ticks gives the items that a record ticks.
func (r *Record) Ticks() []Tick { return r.ticksIn("report_items") }

func (r *Record) unticks() []Tick { return r.ticksIn("report_items_clear") }

func (r *Record) ticksIn(field string) (ticks []Tick) {
	met := map[string]bool{}
	for _, item := range r.get(field).Array() {
		if tick := (Tick{Text: text(item), Record: r}); tick.Text != "" && !met[tick.Code()] {
			met[tick.Code()] = true
			ticks = append(ticks, tick)
		}
	}
	return ticks
}

// Ticked gives what the stay's registrations have ticked and not taken back, each item as it was first ticked.
func (stay Stay) Ticked() (ticked []Tick) {
	index := map[string]int{} // by code
	for _, r := range history(stay.Records).of(KindRegister) {
		for _, gone := range r.unticks() {
			if i, stands := index[gone.Code()]; stands {
				ticked[i] = Tick{}
				delete(index, gone.Code())
			}
		}
		for _, tick := range r.Ticks() {
			if _, stands := index[tick.Code()]; !stands {
				index[tick.Code()] = len(ticked)
				ticked = append(ticked, tick)
			}
		}
	}
	return slices.DeleteFunc(ticked, func(t Tick) bool { return t.Record == nil })
}

// reportItems gives what is ticked for the latest stay.
func (p person) reportItems() []string {
	if !slices.ContainsFunc(p.of(KindRegister), func(r *Record) bool { return len(r.Ticks()) > 0 }) {
		return nil // which spares most folds the cutting into stays
	}
	stays := p.stays()
	return tickTexts(stays[len(stays)-1].Ticked())
}

func tickTexts(ticks []Tick) (texts []string) {
	for _, tick := range ticks {
		texts = append(texts, tick.Text)
	}
	return texts
}

func (r *Record) ticksInWords() string {
	if r.Kind != KindRegister && r.Kind != KindSurgery && r.Kind != KindDischarge {
		return ""
	}
	return joined(". ",
		labelled("For the report:", joined("; ", tickTexts(r.Ticks())...)),
		labelled("Taken off the report:", joined("; ", tickTexts(r.unticks())...)))
}
