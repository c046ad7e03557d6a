package clinic_test

import (
	"slices"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

// writeLate has phone 1 write some bodies of a kind, each of which takes an hour to reach the server.
func writeLate(s *clinictest.Story, kind string, bodies ...string) {
	for _, body := range bodies {
		s.Write(1, "P", kind, body)
		s.Entries[len(s.Entries)-1].Stamped += 3600
	}
}

func openTexts(site clinic.Site) (texts []string) {
	sum, _ := site.Summary("P")
	for _, a := range sum.Alerts {
		if !a.Acknowledged {
			texts = append(texts, english.Of(a.Text))
		}
	}
	return texts
}

const morphine = `{"drug":"morphine"}`

func TestManyLateDosesShareAnAlert(t *testing.T) {
	s := clinictest.New()
	writeLate(s, "drug_dose", `{"drug":"morphine","dose":"9 mg","at":"2026-03-02T01:00:00Z"}`, `{"drug":"gentamicin"}`)
	writeLate(s, "allergy", `{"substance":"latex"}`)
	writeLate(s, "drug_dose", `{"drug":"morphine","given":false}`)
	writeLate(s, "drug_dose", slices.Repeat([]string{morphine}, 500)...)
	equal(t, "alerts", openTexts(site(s)), []string{
		"503 doses arrived late: Given: morphine 9 mg (the last of 501) by phone 1 at 01:00 on 2 Mar; " +
			"Not given: morphine by phone 1 at 02:03 on 1 Mar; Given: gentamicin by phone 1 at 02:01 on 1 Mar.",
		"Arrived late: Allergy: latex by phone 1 at 02:02 on 1 Mar.",
	})
	each := site(s)
	each.EachLateDose = true
	equal(t, "alerts when each is wanted", len(openTexts(each)), 504)

	s.Write(2, "P", "acknowledge", `{"alert":%q}`, patient(t, s, "P").Alerts[0].ID)
	for _, site := range []clinic.Site{site(s), each} {
		equal(t, "afterwards", openTexts(site), []string{"Arrived late: Allergy: latex by phone 1 at 02:02 on 1 Mar."})
	}
}

func TestAnAcknowledgementCoversNoDoseThatItsAuthorLacked(t *testing.T) {
	s := clinictest.New()
	writeLate(s, "drug_dose", morphine, morphine, morphine, morphine)
	s.Offline(2)
	shown := patient(t, s, "P").Alerts[0].ID
	writeLate(s, "drug_dose", `{"drug":"morphine","at":"2026-03-01T01:30:00Z"}`)
	s.Write(2, "P", "acknowledge", `{"alert":%q}`, shown)
	equal(t, "alerts", openTexts(site(s)), []string{"Arrived late: Given: morphine by phone 1 at 01:30 on 1 Mar."})
}

func TestAcknowledgingOneDoseCoversNoOther(t *testing.T) {
	s := clinictest.New()
	writeLate(s, "drug_dose", morphine, morphine)
	s.Write(2, "P", "acknowledge", `{"alert":"late:%s"}`, s.Entries[1].ID)
	equal(t, "alerts", openTexts(site(s)), []string{"Arrived late: Given: morphine by phone 1 at 02:00 on 1 Mar."})
}

func TestADoseThatWentStraightToTheServerIsNotSaidToHaveArrivedLate(t *testing.T) {
	s := clinictest.New()
	s.Offline(2)
	s.Write(1, "P", "drug_dose", `{"drug":"morphine"}`)
	s.NewTerm()
	s.Write(2, "P", "drug_dose", `{"drug":"ketamine"}`)
	s.Entries[1].Fields = s.Entries[1].Fields.WithCircumstances(event.NoServer)
	equal(t, "alerts", openTexts(site(s)), []string{"A colleague acted without seeing this: Given: morphine by phone 1 at 02:00 on 1 Mar."})
}
