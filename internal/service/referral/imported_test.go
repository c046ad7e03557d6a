package referral

import (
	"testing"
	"time"

	"lifeboat/internal/clinic/record"
)

// importAll gives the site another's entries, as an import of its export does.
func (h *hospital) importAll(from *hospital) {
	for _, e := range from.Entries {
		h.Now = time.UnixMilli(e.Time)
		h.Write(e.ID.Phone, e.Entities[0].Key, e.Kind, "%s", e.Body)
		h.Entries[len(h.Entries)-1].ID = e.ID
	}
	h.Now = from.Now
}

func evacuee(t *testing.T) (from, to *hospital) {
	from, to = newHospital(t, "Ridgeback"), newHospital(t, "Harbour")
	from.Write(7, "P", "register", `{"name":"Omar Haddad","admit":true,"ward":"A","allergies":["latex"]}`)
	from.Write(7, "P", "triage", `{"category":"red"}`)
	from.Write(7, "P", "allergy", `{"substance":"codeine"}`)
	from.Write(7, "P", "task", `{"task":"tourniquet","text":"left thigh"}`)
	from.Write(7, "P", "vitals", `{"pulse":90}`)
	order := from.Write(7, "P", "drug_order", `{"drug":"gentamicin","dose":"80 mg","route":"IV","every_h":8}`)
	from.Write(7, "P", "drug_dose", `{"order":"%s"}`, order)
	return from, to
}

func TestAFileAddsNothingToTheChartThatItsSitesExportBrought(t *testing.T) {
	from, to := evacuee(t)
	to.importAll(from)
	in := to.admit(from.refer("P"))
	to.expect("the wristband, questions and new records", []any{in.Patient, len(in.Questions), in.New}, "[P 0 0]")
	to.expect("the chart", to.state("P"), from.state("P"))
	to.expect("offers", len(to.chart("P").Offers), 0)
}

func TestAFileThatIsNewerThanAnImportedExportBringsTheRest(t *testing.T) {
	from, to := evacuee(t)
	to.importAll(from)
	timeline := record.History(from.chart("P").Timeline)
	order := timeline.Of(record.KindOrder)[0].ID
	from.Now = from.Now.Add(8 * time.Hour)
	from.Write(7, "P", "drug_dose", `{"order":"%s"}`, order)
	from.Write(7, "P", "allergy", `{"substance":"iodine"}`)
	from.Write(7, "P", "task", `{"task":"tourniquet","done":%q}`, timeline.Of(record.KindTask)[0].ID)
	to.Now = from.Now
	to.admit(from.refer("P"))
	to.expect("the chart", to.state("P"), from.state("P"))
	to.expect("the next dose", to.chart("P").Orders[0].DueAt, from.chart("P").Orders[0].DueAt)

	from.Write(7, "P", "drug_order", `{"stop":%q}`, order)
	from.Write(7, "P", "correction", `{"target":%q}`, timeline.Of(record.KindAllergy)[0].ID)
	to.Now = from.Now
	to.admit(from.refer("P"))
	to.expect("after a stop and a correction", to.alerts("P"), "[referral referral]")
}

func TestAnExportThatFollowsAFileCountsNoDoseOrOrderTwice(t *testing.T) {
	from, to := evacuee(t)
	to.Now = from.Now
	to.admit(from.refer("P"))
	to.importAll(from)
	p := to.chart("P")
	to.expect("stays, doses, orders that are due and offers", []int{len(p.Stays), len(p.Doses), len(p.Due), len(p.Offers)}, "[1 1 1 0]")
}
