package cases

import (
	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// patientSummaries has what the daily report, a search by name and a question need of every patient who has ever come.
var patientSummaries = projection{name: "patients", entityType: record.PatientType, fold: foldPatients}

func foldPatients(site clinic.Site, read event.ChartReader, patient event.Entity) (items, []event.Entity, error) {
	site, allowance := site.Within(read, clinic.Need{})
	people, chains, err := site.Cases(patient.Key)
	if err != nil {
		return nil, nil, err
	}
	summaries := items{}
	summaries.addPeriod(chains, people, allowance.Omitted(record.PatientType) > 0)
	for _, c := range people {
		summaries.addName(c)
		summaries.addDigest(daily.Digest(c, allowance.Cut()))
	}
	return summaries, chains, nil
}
