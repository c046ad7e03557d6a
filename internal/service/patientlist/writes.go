package patientlist

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server/stamping/sequencer"
	"lifeboat/internal/model/event"
)

// A keyedWrite is one record of a row. Its key must never change, or a row would be a new event to the next release.
type keyedWrite struct {
	event.Write
	key string
	id  event.ID
}

func (p *Patient) keyedWrites() (keyed []keyedWrite) {
	writes := p.writes()
	for _, w := range writes {
		key := fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "patient list %q %s %s", p.Wristband, writes[0].Body, w.Body)))
		keyed = append(keyed, keyedWrite{Write: w, key: key, id: sequencer.KeyedEvent(key, w).ID})
	}
	return keyed
}

// keepUndatedTriage has a row stand for the triage that release 0.8.0 or earlier wrote for it, if the history has or names that.
// Only the same bytes can fill its gap.
func (p *Patient) keepUndatedTriage(has func(event.ID) bool) {
	p.undatedTriage = true
	ids := p.ids()
	p.undatedTriage = has(ids[len(ids)-1]) && len(ids) > 1
}

func (p *Patient) entity() event.Entity {
	return event.Entity{Type: record.PatientType, Key: p.Wristband}
}

func (p *Patient) ids() (ids []event.ID) {
	for _, w := range p.keyedWrites() {
		ids = append(ids, w.id)
	}
	return ids
}

// writes gives a row's registration, and then its triage if it has one, each with the row's time. The same row always gives the same bytes.
func (p *Patient) writes() []event.Write {
	registration := map[string]any{"admit": true}
	category := map[string]any{}
	for meaning, value := range p.Fields {
		switch meaning {
		case triage:
			category["category"] = value
		case arrived:
			registration["at"] = value
		case pregnant:
			if p.pregnancyItem != "" {
				registration["report_items"] = []string{p.pregnancyItem}
			}
		case allergies:
			registration[allergies] = strings.Split(strings.ReplaceAll(value, "; ", ";"), ";")
		default:
			registration[meaning] = value
		}
	}
	writes := []event.Write{p.write(record.KindRegister, registration)}
	if len(category) > 0 {
		if at, dated := registration["at"]; dated && !p.undatedTriage {
			category["at"] = at
		}
		writes = append(writes, p.write(record.KindTriage, category))
	}
	return writes
}

func (p *Patient) write(kind string, fields map[string]any) event.Write {
	body, _ := json.Marshal(fields) // which has only text, and sorts it
	return event.Write{Entities: []event.Entity{p.entity()}, Kind: kind, Body: body}
}
