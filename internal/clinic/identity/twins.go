package identity

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A twin is a wristband with a chart, which looks the same as one of a family's own but is in another alphabet.
type twin struct{ own, other string }

func twinsOf(site record.Site, key string) (twins []twin) {
	for _, entity := range Lookalikes(site.Kin, key) {
		twins = append(twins, twin{key, record.KeyOf(entity.Key)})
	}
	return slices.Compact(twins)
}

// Lookalikes gives the charts whose wristbands look the same as a key, in another alphabet. It is given a site's Kin.
func Lookalikes(kin func(event.Entity) []event.Entity, key string) (charts []event.Entity) {
	for _, other := range words.Lookalikes(record.KeyOf(key)) {
		if kin != nil {
			charts = append(charts, kin(event.Entity{Type: record.PatientType, Key: other})...)
		}
	}
	return charts
}

// RaiseTwins raises each chart whose wristband looks the same as one of the patient's. It may have their allergies.
func (p *Person) RaiseTwins(in *record.Inbox) {
	byOther := func(a, b twin) int { return cmp.Compare(a.other, b.other) }
	for _, t := range slices.SortedFunc(slices.Values(p.family.twins), byOther) {
		if p.family.Wearer(t.own) != p || p.family.Wearer(t.other) == p || len(p.History) == 0 {
			continue
		}
		id := record.AlertLookalike + ":" + t.other
		alert := record.Alert{ID: id, Kind: record.AlertLookalike, Entity: in.Entity, Time: p.History[0].Written(), Events: []event.ID{}, Acknowledged: in.Acked[id]}
		in.Add(alert, func() phrase.Phrase { return phrase.Label("alert.lookalike", t.other) })
	}
}
