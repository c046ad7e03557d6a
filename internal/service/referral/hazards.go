package referral

import (
	"encoding/json"
	"slices"

	"lifeboat/internal/clinic/record"
)

// withHazards gives a transfusion's body with its hazards, decided or not. The receiver has no chart of the unit to find them from.
func (g *gatherer) withHazards(transfusion *record.Record) json.RawMessage {
	var hazards []fields
	for _, alert := range g.patient.Alerts {
		if alert.Hazard && slices.Contains(alert.Events, transfusion.ID) {
			hazard := fields{"kind": alert.Kind}
			if alert.Decision != nil {
				hazard["decision"] = alert.Decision.Text
			}
			hazards = append(hazards, hazard)
		}
	}
	if len(hazards) == 0 {
		return transfusion.Body
	}
	return withField(transfusion.Body, record.FieldHazards, hazards)
}

// addHazards names those that await a decision. The cover has them, since one can be found after its transfusion has been sent.
func (g *gatherer) addHazards() {
	for _, r := range g.ofKind(record.KindTransfusion) {
		for _, alert := range g.patient.Alerts {
			if alert.Hazard && alert.Decision == nil && g.own[r.ID] != nil && slices.Contains(alert.Events, r.ID) {
				g.Cover.Hazards = append(g.Cover.Hazards, Hazard{g.id.abroad(r.Identity()), alert.Kind})
			}
		}
	}
}
