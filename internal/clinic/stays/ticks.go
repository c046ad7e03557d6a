package stays

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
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

// Ticked gives what the stay's registrations and problems have ticked and not taken back, each item by its earliest tick.
func (s *Stay) Ticked() (ticked []Tick) {
	index := map[string]int{} // by code
	for _, r := range s.Ticking {
		for _, gone := range unticks(r) {
			if i, stands := index[gone.Code()]; stands {
				ticked[i] = Tick{}
				delete(index, gone.Code())
			}
		}
		for _, tick := range TicksOf(r) {
			switch i, stands := index[tick.Code()]; {
			case !stands:
				index[tick.Code()] = len(ticked)
				ticked = append(ticked, tick)
			case r.DoneEarlier() && r.CareTime() < ticked[i].Record.CareTime():
				ticked[i] = tick
			}
		}
	}
	return slices.DeleteFunc(ticked, func(t Tick) bool { return t.Record == nil })
}

// TickTexts gives the text of each tick.
func TickTexts(ticks []Tick) (texts []string) {
	for _, tick := range ticks {
		texts = append(texts, tick.Text)
	}
	return texts
}

// TicksInWords says what a record ticks for the daily report, and what it takes off.
func TicksInWords(r *record.Record) phrase.Phrase {
	if len(r.Descriptor().Report) == 0 {
		return ""
	}
	return phrase.Join(". ",
		phrase.Label("record.ticked", ticksInWords(TicksOf(r))),
		phrase.Label("record.unticked", ticksInWords(unticks(r))))
}

func ticksInWords(ticks []Tick) phrase.Phrase {
	said := make([]phrase.Phrase, len(ticks))
	for i, tick := range ticks {
		code, label, _ := strings.Cut(tick.Text, " ")
		said[i] = phrase.Join(" ", code, phrase.Term("report", label))
	}
	return phrase.List(phrase.Semicolon, said)
}
