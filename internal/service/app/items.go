package app

import (
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/flowsheet"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// An Item is a problem, a device or the like, as the head of a chart has it.
type Item struct {
	Kind string `json:"kind"`
	// Name is what a record that ends it gives in its field "closes". That record repeats its Fields, so that it reads by itself.
	Name   string            `json:"name"`
	Fields map[string]string `json:"body"`
	Text   phrase.Phrase     `json:"text"`
	Since  int64             `json:"since"`
	Until  int64             `json:"until,omitempty"`
}

// itemsOf gives those that are open, and those that were ended in the latest stay.
func itemsOf(p *clinic.Patient) []Item {
	items := []Item{}
	for _, one := range record.History(p.Timeline).Items() {
		if one.Closer != nil && !slices.Contains(p.LastStay.Records, one.Closer) {
			continue
		}
		d := one.Descriptor()
		item := Item{Kind: one.Kind, Name: one.Identity(), Fields: map[string]string{}, Text: phrase.Capital(one.Particulars(d)), Since: one.At()}
		for i := range d.Fields {
			if value := one.Value(&d.Fields[i]); value != "" {
				item.Fields[d.Fields[i].Name] = value
			}
		}
		if one.Closer != nil {
			item.Until = one.Closer.At()
		}
		items = append(items, item)
	}
	return items
}

// A DaysFluids is the balance of the last 24 hours.
type DaysFluids struct {
	flowsheet.Balance
	// InDoubt says that the totals leave out some amount, or may have another stay's.
	InDoubt bool `json:"in_doubt,omitempty"`
}

// daysFluids is nil if nothing has been measured in that time.
func daysFluids(p *clinic.Patient, now int64) *DaysFluids {
	days := flowsheet.Fluids(p.LastStay.Records, now)
	if len(days) == 0 || len(days[0].ByRoute) == 0 {
		return nil
	}
	return &DaysFluids{Balance: days[0], InDoubt: days[0].Unmeasured > 0 || flowsheet.StillCounted(p.FluidsInDoubt, now) > 0}
}
