package app

import (
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// nameWard has a patient's record say which ward the phone serves, once that has changed. A patient whom nobody has
// placed is where their care was recorded, and the roster does not say when a phone changed wards.
func (a *App) nameWard(w *event.Write) {
	self := a.host.Status().Self
	draft := record.Draft(w.Kind, w.Body, w.Entities...)
	if self.Ward != "" && self.Ward != self.FirstWard && draft.Key(record.PatientType) != "" {
		w.Body = withField(w.Body, record.PhoneWard, self.Ward)
	}
}
