package record

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"lifeboat/internal/model/phrase"
)

// A Decision is what a named carer decided about a hazard, such as to go on giving a drug despite an allergy.
type Decision struct {
	By   string `json:"by"`
	Text string `json:"text"`
	Time int64  `json:"time"`
}

// RaiseHazard adds an alert about a danger to the patient. A plain acknowledgement does nothing to it: it stays open until
// its cause is corrected, or an acknowledgement gives both a decision and who made it.
func (in *Inbox) RaiseHazard(kind string, headline phrase.Phrase, records History, say Describer) *Alert {
	alert := in.Raise(kind, headline, records, say)
	alert.Hazard = true
	alert.Decision = in.decided[alert.ID]
	alert.Acknowledged = alert.Decision != nil
	return alert
}

// sizeMark comes before the size in the id of a hazard that has one.
const sizeMark = ":x"

// RaiseSizedHazard is RaiseHazard for a danger that can grow while its records stay the same. Its id ends in its size, so a
// decision says what it was about. That covers a hazard of up to leeway times that size, which then has the id that was decided.
func (in *Inbox) RaiseSizedHazard(kind string, size, leeway float64, headline phrase.Phrase, records History, say Describer) {
	alert := in.RaiseHazard(kind, headline, records, say)
	plain := alert.ID
	if alert.Decision == nil {
		alert.ID += sizeMark + strconv.FormatFloat(size, 'f', 2, 64)
	}
	for _, written := range in.decidedSizes()[plain] {
		id := plain + sizeMark + written
		decided, err := strconv.ParseFloat(written, 64)
		if decision := in.decided[id]; err == nil && size <= decided*leeway && (alert.Decision == nil || alert.Decision.Time < decision.Time) {
			alert.ID, alert.Decision, alert.Acknowledged = id, decision, true
		}
	}
}

// decidedSizes gives the sizes at which each hazard has been decided, by the rest of its id.
func (in *Inbox) decidedSizes() map[string][]string {
	if in.sizes == nil {
		in.sizes = map[string][]string{}
		for _, id := range slices.Sorted(maps.Keys(in.decided)) {
			if plain, size, sized := strings.Cut(id, sizeMark); sized {
				in.sizes[plain] = append(in.sizes[plain], size)
			}
		}
	}
	return in.sizes
}

// Decision gives the latest that an acknowledgement gives about an alert, or nil.
func (h History) Decision(alert string) *Decision { return decisionsIn(h)[alert] }

// decisionsIn gives the latest decision about each alert, by the alert's id.
func decisionsIn(h History) map[string]*Decision {
	decided := map[string]*Decision{}
	for _, r := range h.Of(KindAcknowledge) {
		decision := Decision{By: r.Field("by"), Text: r.Field("decision"), Time: r.Written()}
		if decision.By == "" || decision.Text == "" {
			continue
		}
		if earlier := decided[r.Field("alert")]; earlier == nil || earlier.Time <= decision.Time {
			decided[r.Field("alert")] = &decision
		}
	}
	return decided
}
