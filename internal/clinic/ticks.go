package clinic

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// A Tick is an item of the daily report that a record has ticked.
type Tick struct {
	// Text is the item's code and then, if the app wrote it, its label, so that a chart can be read without the table.
	Text   string
	Record *record.Record
}

// Code is the tick's first word.
func (t Tick) Code() string {
	code, _, _ := strings.Cut(t.Text, " ")
	return code
}

// TicksOf gives the items that a record ticks.
func TicksOf(r *record.Record) []Tick { return ticksIn(r, "report_items") }

func unticks(r *record.Record) []Tick { return ticksIn(r, "report_items_clear") }

func ticksIn(r *record.Record, field string) (ticks []Tick) {
	met := map[string]bool{}
	for _, item := range r.Get(field).Array() {
		if tick := (Tick{Text: record.Text(item), Record: r}); tick.Text != "" && !met[tick.Code()] {
			met[tick.Code()] = true
			ticks = append(ticks, tick)
		}
	}
	return ticks
}

// Ticked gives what the stay's registrations have ticked and not taken back, each item as it was first ticked.
func (stay Stay) Ticked() (ticked []Tick) {
	index := map[string]int{} // by code
	for _, r := range record.History(stay.Records).Of(record.KindRegister) {
		for _, gone := range unticks(r) {
			if i, stands := index[gone.Code()]; stands {
				ticked[i] = Tick{}
				delete(index, gone.Code())
			}
		}
		for _, tick := range TicksOf(r) {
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
	if !slices.ContainsFunc(p.Of(record.KindRegister), func(r *record.Record) bool { return len(TicksOf(r)) > 0 }) {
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

func ticksInWords(r *record.Record) string {
	if r.Kind != record.KindRegister && r.Kind != record.KindSurgery && r.Kind != record.KindDischarge {
		return ""
	}
	return words.Joined(". ",
		words.Labelled("For the report:", words.Joined("; ", tickTexts(TicksOf(r))...)),
		words.Labelled("Taken off the report:", words.Joined("; ", tickTexts(unticks(r))...)))
}
