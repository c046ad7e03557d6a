package referral

import (
	"encoding/json"
	"slices"

	"github.com/tidwall/gjson"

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
	body := fields{}
	for name, value := range gjson.ParseBytes(transfusion.Body).Map() {
		body[name] = json.RawMessage(value.Raw)
	}
	body[record.FieldHazards] = hazards
	return bodyOf(body)
}
