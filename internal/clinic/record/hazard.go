package record

import "lifeboat/internal/model/phrase"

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
