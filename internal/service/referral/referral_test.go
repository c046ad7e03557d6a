package referral

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/english"
)

// A hospital is one site: its records and its server's keys.
type hospital struct {
	*clinictest.Story
	t      *testing.T
	server trust.Server
	doubt  record.Doubt
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(english.Error(err))
	}
	return value
}

func newHospital(t *testing.T, name string) *hospital {
	return &hospital{clinictest.New(), t, must(trust.NewServer(must(trust.NewSecret(rand.Reader)), name, 0, rand.Reader)), record.Doubt{}}
}

func (h *hospital) site() clinic.Site {
	return clinic.Site{Read: h.Read, Kin: h.SiteKin(), Author: h.Author, Doubt: h.doubt}
}

func (h *hospital) chart(key string) *clinic.Patient { return must(h.site().Patient(key)) }

func (h *hospital) signer() Signer {
	return Signer{h.server.Site, h.server.Cert, func(m []byte) trust.Signature { return h.server.Secret.Sign(trust.ForReferral, m) }}
}

func (h *hospital) gather(key string) (Contents, error) {
	return Gather(h.site(), h.server.Site, h.chart(key), Cover{From: h.server.SiteName, Made: h.Now.UnixMilli()}, nil)
}

func (h *hospital) refer(key string) Contents {
	made := must(Seal(must(h.gather(key)), h.signer()))
	return must(Open(made.File, made.Code))
}

func (h *hospital) carryOut(in Intake, phone event.PhoneID) Intake {
	return must(in, in.Write("B", "Noor", func(w event.Write) (event.ID, error) {
		keys := ""
		for _, entity := range w.Entities {
			keys += entity.Key + " "
		}
		return h.Write(phone, keys, w.Kind, "%s", w.Body), nil
	}))
}

func (h *hospital) plan(c Contents) Intake {
	return must(h.planWith(c, nil))
}

func (h *hospital) admit(c Contents) Intake { return h.carryOut(h.plan(c), 1) }

// state gives what counts on a chart, in one line.
func (h *hospital) state(key string) string {
	p := h.chart(key)
	return fmt.Sprintf("%s %s, %d stays, %d allergies, %d tasks, %d doses, %d orders, %d alerts",
		p.Name, p.Triage.Category, len(p.Stays), len(p.Allergies), len(p.Open.Recorded), len(p.Doses), len(p.Orders), len(p.Alerts))
}

func (h *hospital) expect(what string, got, want any) {
	h.t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		h.t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

// twoHospitals has Omar at the first, an hour after his last dose.
func twoHospitals(t *testing.T) (from, to *hospital) {
	from, to = newHospital(t, "Ridgeback"), newHospital(t, "Harbour")
	from.Write(1, "P", "register", `{"name":"Omar Haddad","admit":true,"ward":"A","allergies":["latex"]}`)
	from.Write(1, "P", "triage", `{"category":"red"}`)
	from.Write(1, "P", "allergy", `{"substance":"codeine"}`)
	from.Write(1, "P", "task", `{"task":"tourniquet","text":"left thigh"}`)
	from.Write(1, "P", "surgery", `{"procedure":"laparotomy","packs_left":4}`)
	order := from.Write(1, "P", "drug_order", `{"drug":"gentamicin","dose":"80 mg","route":"IV","every_h":8}`)
	from.Write(1, "P", "drug_dose", `{"order":"%s"}`, order)
	from.Write(1, "P", "referral", `{"to":"Harbour","reason":"vascular repair"}`)
	from.Now = from.Now.Add(time.Hour)
	from.Write(1, "P", "discharge", `{"outcome":"transferred"}`)
	to.Now = from.Now
	return from, to
}

const omar = "Omar Haddad red, 1 stays, 2 allergies, 2 tasks, 1 doses, 0 orders, 0 alerts"

func TestTheReceiverGetsWhatCareNeedsAndIsOfferedTheOrders(t *testing.T) {
	from, to := twoHospitals(t)
	in := to.admit(from.refer("P"))
	to.expect("the chart", to.state("P"), omar)
	to.expect("the cover", english.Of(in.Text), "Referral from Ridgeback: vascular repair. Signed by that site's server, site key "+in.Cover.Fingerprint+". The record is complete")
	if !slices.ContainsFunc(to.chart("P").Timeline, func(r *record.Record) bool {
		return english.Of(clinic.Describe(r)) == "Surgery: laparotomy; packs left in: 4 (recorded at Ridgeback)"
	}) {
		t.Error("the operation cannot be read at the receiver")
	}
	offer := ReceivedBy(to.chart("P")).Offers[0]
	to.expect("the offer", english.Of(offer.Text), "gentamicin 80 mg IV every 8 h")
	to.Write(1, "P", "drug_order", `{"continues":%q,%s`, offer.Origin, offer.Body[1:])
	to.expect("offers left", len(ReceivedBy(to.chart("P")).Offers), 0)
	to.expect("the next dose", to.chart("P").Orders[0].DueAt, from.chart("P").Doses[0].At+(8*time.Hour).Milliseconds())
}

func TestTakenInTwiceItCountsOnce(t *testing.T) {
	from, to := twoHospitals(t)
	file := from.refer("P")
	apart := to.plan(file)
	to.Offline(2)
	to.admit(file)
	records := len(to.Entries)
	to.admit(file)
	to.expect("records after a second time", len(to.Entries), records)
	to.carryOut(apart, 2)
	to.expect("after another phone has too", to.state("P"), omar)

	from.Write(1, "P", "note", `{"text":"culture grew nothing"}`)
	to.expect("new in a later file", to.admit(from.refer("P")).New, 1)
}

func TestAPatientWhoIsSentBackKeepsOneChart(t *testing.T) {
	from, to := twoHospitals(t)
	to.admit(from.refer("P"))
	to.Now = to.Now.Add(72 * time.Hour)
	from.Now = to.Now
	to.Write(1, "P", "allergy", `{"substance":"iodine"}`)
	from.admit(to.refer("P"))
	from.expect("the chart", from.state("P"), "Omar Haddad red, 2 stays, 3 allergies, 2 tasks, 1 doses, 1 orders, 0 alerts")
}

// The chart may be another person's, or that of the same patient, who was scanned at the gate before their file came.
func TestAChartWithThePatientsWristbandGetsOnlyATaskThatLeadsToTheirs(t *testing.T) {
	for _, name := range []string{"Sara Ali", "", "Omar Haddad"} {
		from, to := twoHospitals(t)
		to.Write(1, "P", "register", `{"name":%q,"admit":true,"ward":"C"}`, name)
		in := to.admit(from.refer("P"))
		to.expect("the referred patient", to.state(in.Patient), omar)
		to.expect("the second time", to.admit(from.refer("P")).Patient, in.Patient)
		wearer := to.chart("P")
		to.expect("the records of "+name, wearer.Records, 2)
		if open := wearer.Open.Recorded; len(open) != 1 || open[0].Kind != tasks.Referral || open[0].Text != in.Patient {
			t.Errorf("the tasks of %q are %+v", name, open)
		}
	}
}

func TestTheChartOfSomebodyWhoHasLeftIsNotWrittenOn(t *testing.T) {
	from, to := twoHospitals(t)
	to.Write(1, "P", "register", `{"name":"Sara Ali","admit":true}`)
	to.Write(1, "P", "discharge", `{"outcome":"home"}`)
	to.expect("the referred patient", to.state(to.admit(from.refer("P")).Patient), omar)
	to.expect("her records", to.chart("P").Records, 2)
}

func TestAFileHoldsNothingOfAnotherPatient(t *testing.T) {
	from, _ := twoHospitals(t)
	from.Write(1, "OTHER", "register", `{"name":"OTHER","admit":true}`)
	slip := from.Write(1, "P", "note", `{"text":"OTHER's, on the wrong chart"}`)
	from.Write(1, "P", "correction", `{"target":"%s","reason":"meant for OTHER"}`, slip)
	moved := from.Write(1, "P", "allergy", `{"substance":"OTHER's nuts"}`)
	from.Write(1, "P OTHER", "split", `{"into":"OTHER","records":["%s"]}`, moved)
	from.expect("complete so far", from.refer("P").Cover.Complete, true)

	from.Write(1, "P OTHER", "note", `{"text":"came with OTHER"}`)
	merge := from.Write(1, "OTHER P", "merge", `{"into":"P"}`)
	from.Write(1, "P", "allergy", `{"substance":"perhaps OTHER's"}`)
	from.Write(1, "P", "correction", `{"target":"%s"}`, merge)
	from.Write(1, "P", record.KindRestrictedNote, `{"encrypted":"for no OTHER site"}`)
	file := from.refer("P")
	if text := must(json.Marshal(file)); bytes.Contains(text, []byte("OTHER")) {
		t.Errorf("the file has another patient's records: %s", text)
	}
	from.expect("what it lacks", fmt.Sprint(file.Cover.Complete, file.Cover.Lacks), "false [restricted unsorted]")

	from.Write(1, "OTHER", "register", `{"name":"A third","admit":true}`)
	if _, err := from.gather("OTHER"); !phrase.IsRefusal(err) {
		t.Errorf("a wristband on two people gave %v", err)
	}
}

func TestEveryDrawnChartArrivesWithItsAllergiesOrSaysThatItMayNot(t *testing.T) {
	referred := 0
	for seed := range uint64(40) {
		from, to := newHospital(t, "Ridgeback"), newHospital(t, "Harbour")
		story, ward := clinictest.Draw(seed)
		from.Story, to.Now = story, story.Now
		for _, key := range ward.Keys {
			if _, err := from.gather(key); phrase.IsRefusal(err) {
				continue
			}
			referred++
			in := to.admit(from.refer(key))
			for _, allergy := range from.chart(key).Allergies {
				arrived := func(a drugs.Allergy) bool { return a.Substance == allergy.Substance }
				if in.Cover.Complete && !slices.ContainsFunc(to.chart(in.Patient).Allergies, arrived) {
					t.Errorf("seed %d: %s lost the allergy to %s", seed, key, allergy.Substance)
				}
			}
		}
	}
	if referred < 40 {
		t.Errorf("only %d charts could be referred", referred)
	}
}

func TestAnAllergyThatIsToNoDrugArrivesAsSuch(t *testing.T) {
	from, to := twoHospitals(t)
	from.Write(1, "P", "allergy", `{"substance":"durian","category":"no_drug"}`)
	arrived := to.chart(to.admit(from.refer("P")).Patient).Allergies
	if !slices.ContainsFunc(arrived, func(a drugs.Allergy) bool { return a.Substance == "durian" && a.Category == drugs.NoDrug }) {
		t.Errorf("the allergies arrive as %+v", arrived)
	}
}

func TestAWrongCodeOrADamagedFileIsRefused(t *testing.T) {
	from, to := twoHospitals(t)
	contents := must(from.gather("P"))
	made := must(Seal(contents, from.signer()))
	refusal := func(file []byte, code string) string {
		_, err := Open(file, code)
		return fmt.Sprint(english.Error(err))
	}
	from.expect("as somebody types it", refusal(made.File, " "+strings.ToLower(strings.NewReplacer("-", " ", "0", "O").Replace(made.Code))), nil)
	from.expect("another code", refusal(made.File, NewCode()), "that is not this file's code, so nothing was taken in")
	for i := range made.File {
		changed := bytes.Clone(made.File)
		changed[i] ^= 1
		if got := refusal(changed, made.Code) + refusal(made.File[:i], made.Code); strings.Count(got, "this file is") != 2 {
			t.Fatalf("changed or cut at byte %d: %s", i, got)
		}
	}

	impostor := from.signer()
	impostor.Sign = to.signer().Sign
	made = must(Seal(contents, impostor))
	from.expect("another's signature", refusal(made.File, made.Code), "this file was changed after it was signed, so nothing was taken in")
	impostor.Cert, contents.Cover.Certified = to.server.Cert, true
	made = must(Seal(contents, impostor))
	from.expect("another site's server is certified", must(Open(made.File, made.Code)).Cover.Certified, false)
}

func TestAServerOfALaterKitSignsForTheSameSite(t *testing.T) {
	from, _ := twoHospitals(t)
	before, first, newKit := from.refer("P").Cover, from.server, must(trust.NewSecret(rand.Reader))
	from.server = must(trust.NewServer(newKit, "Ridgeback", 0, rand.Reader)).OfLaterKit(first.Site, first.Vouch(newKit.Key()))
	after := from.refer("P").Cover
	from.expect("certified", after.Certified, true)
	from.expect("the site's key", after.Fingerprint, before.Fingerprint)
}

func TestTheReceiverFlagsAPatientByTheSendersVitalSigns(t *testing.T) {
	from, to := newHospital(t, "Ridgeback"), newHospital(t, "Harbour")
	from.Write(1, "P", "register", `{"name":"Hala","age":4,"admit":true}`)
	from.Write(1, "P", "vitals", `{"pulse":190,"systolic":45,"diastolic":30,"gcs":6}`)
	from.Write(1, "P", "lab", `{"test":"Hb","value":4.1}`)
	to.Now = from.Now.Add(18 * time.Minute)
	to.admit(from.refer("P"))
	if flag := to.chart("P").Flag; flag == nil || fmt.Sprint(flag) != fmt.Sprint(from.chart("P").Flag) {
		t.Errorf("the receiver's flag is %v", flag)
	}
	to.expect("laboratory results", len(to.chart("P").LastStay.Records.Of("lab")), 1)

	from.Write(1, "P", "discharge", `{"outcome":"died"}`)
	if _, err := from.gather("P"); !phrase.IsRefusal(err) {
		t.Errorf("referring a patient who has died gave %v", err)
	}
}

func TestALaterFileClosesTasksAndRaisesWhatTheSenderHasEnded(t *testing.T) {
	from, to := twoHospitals(t)
	to.admit(from.refer("P"))
	offer := ReceivedBy(to.chart("P")).Offers[0]
	order := to.Write(1, "P", "drug_order", `{"continues":%q,%s`, offer.Origin, offer.Body[1:])
	sent := from.chart("P")
	from.Write(1, "P", "task", `{"task":"tourniquet","done":"%s"}`, sent.Open.Recorded[0].Record)
	from.Write(1, "P", "drug_order", `{"stop":"%s","reason":"kidney failure"}`, sent.Orders[0].ID)
	from.Write(1, "P", "correction", `{"target":"%s"}`, sent.Allergies[1].ID)
	for range 2 {
		to.admit(from.refer("P"))
		to.expect("the chart", to.state("P"), "Omar Haddad red, 1 stays, 2 allergies, 1 tasks, 1 doses, 1 orders, 2 alerts")
	}
	to.Write(1, "P", "drug_order", `{"stop":"%s"}`, order)
	to.Write(1, "P", "correction", `{"target":"%s"}`, to.chart("P").Allergies[1].ID)
	to.expect("alerts once staff have acted", len(to.chart("P").Alerts), 0)
}

// The first to be stamped stands, and the fold lists the other first if that was written earlier.
func TestAnExportStrikesTheCopiesThatTheChartDoes(t *testing.T) {
	from, to := twoHospitals(t)
	file := from.refer("P")
	apart := to.plan(file)
	to.Offline(2)
	to.admit(file)
	to.Now = to.Now.Add(-time.Hour)
	to.carryOut(apart, 2)
	for i := range to.Entries {
		to.Entries[i].Fields = to.Entries[i].Fields.WithCircumstances(event.NoServer)
	}
	exporting, _ := clinic.Site{}.Within(to.Thin, clinic.Need{Kinds: clinic.AmendingKinds})
	amendments, err := exporting.Amendments(clinictest.Entity("P"))
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range to.chart("P").Timeline {
		to.expect("the export's "+r.Kind+" is struck", amendments.Record(r.Entry).Struck, r.Struck)
	}
}
