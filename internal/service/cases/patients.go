package cases

import (
	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/abridge"
	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// addPatients adds what the daily report, a search by name and a question need of every patient who has ever come.
func (to items) addPatients(people []clinic.Case, chains []event.Entity, allowance *abridge.Allowance) {
	to.addPeriod(chains, people, allowance.Omitted(record.PatientType) > 0)
	for _, c := range people {
		to.addName(c)
		to.addDigest(daily.Digest(c, allowance.Cut()))
	}
}
