package referral

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

// A region is three hospitals with one clock.
type region struct{ a, b, c *hospital }

// newRegion has Omar at the first, and gives his registration.
func newRegion(t *testing.T) (region, event.ID) {
	r := region{newHospital(t, "Alpha"), newHospital(t, "Bravo"), newHospital(t, "Charlie")}
	return r, r.write(r.a, "P", "register", `{"name":"Omar","age":"30","blood_group":"A+","admit":true,"ward":"A"}`)
}

func (r region) all() []*hospital { return []*hospital{r.a, r.b, r.c} }

func (r region) wait(d time.Duration) {
	now := slices.MaxFunc([]time.Time{r.a.Now, r.b.Now, r.c.Now}, time.Time.Compare).Add(d)
	r.a.Now, r.b.Now, r.c.Now = now, now, now
}

func (r region) write(h *hospital, keys, kind, body string, args ...any) event.ID {
	r.wait(0)
	return h.Write(event.PhoneID(10+slices.Index(r.all(), h)), keys, kind, body, args...)
}

func (r region) file(from *hospital, key string) Contents {
	r.wait(time.Minute)
	return from.refer(key)
}

func (r region) send(from *hospital, key string, to *hospital) string {
	return to.admit(r.file(from, key)).Patient
}

func (r region) continueOffer(h *hospital, key string) event.ID {
	offer := ReceivedBy(h.chart(key)).Offers[0]
	return r.write(h, key, "drug_order", `{"continues":%q,%s`, offer.Origin, offer.Body[1:])
}

func (h *hospital) alerts(key string) (kinds []string) {
	for _, a := range h.chart(key).Alerts {
		kinds = append(kinds, a.Kind)
	}
	return kinds
}

func (h *hospital) dueNow(key string) bool {
	for _, o := range h.chart(key).Orders {
		if o.DueAt != 0 && o.DueAt <= h.Now.UnixMilli() {
			return true
		}
	}
	return false
}

const gentamicin = `{"drug":"gentamicin","dose":"240 mg","route":"IV","every_h":24}`

func TestALaterFileChangesDetailsInPlainSight(t *testing.T) {
	r, _ := newRegion(t)
	r.send(r.a, "P", r.b)
	r.write(r.b, "P", "register", `{"name":"Omar Haddad"}`)
	r.write(r.a, "P", "register", `{"blood_group":"O+"}`)
	r.send(r.a, "P", r.b)
	p := r.b.chart("P")
	r.b.expect("the details", []any{p.Name, p.BloodGroup, r.b.alerts("P")}, "[Omar Haddad O+ [referral]]")

	r.write(r.b, "P", "register", `{"blood_group":"B+"}`)
	r.b.expect("once staff have recorded it again", r.b.alerts("P"), "[]")
	r.write(r.a, "P", "register", `{"blood_group":"O-"}`)
	r.send(r.a, "P", r.b)
	r.b.expect("against the receiver's own group", []any{r.b.chart("P").GroupWithheld, r.b.alerts("P")}, "[true [group referral]]")
}

func TestASecondReferralReadmitsAndOffersTheOrdersAgain(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "P", "drug_order", gentamicin)
	r.write(r.a, "P", "task", `{"task":"tourniquet"}`)
	r.write(r.a, "P", "triage", `{"category":"red"}`)
	first := r.file(r.a, "P")
	r.b.admit(first)
	r.continueOffer(r.b, "P")
	r.write(r.a, "P", "vitals", `{"spo2":97}`)
	r.write(r.b, "P", "discharge", `{"outcome":"transferred"}`)
	r.b.admit(first)
	r.b.expect("in care after the same file again", r.b.chart("P").InCare(), false)
	r.write(r.a, "P", "vitals", `{"spo2":78,"pulse":150,"resp":32}`)
	r.send(r.a, "P", r.b)
	r.b.expect("the chart", r.b.state("P"), "Omar red, 2 stays, 0 allergies, 1 tasks, 0 doses, 1 orders, 0 alerts")
	if p := r.b.chart("P"); p.Flag == nil || len(ReceivedBy(p).Offers) != 1 {
		t.Error("he has no flag, or no offer")
	}
}

func TestAPatientWithASuffixGoesHomeToTheirOwnChart(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.b, "P", "register", `{"name":"Sara","admit":true}`)
	r.write(r.a, "P", "drug_dose", `{"drug":"morphine","dose":"10 mg"}`)
	there := r.send(r.a, "P", r.b)
	r.write(r.a, "P", "discharge", `{"outcome":"transferred"}`)
	r.write(r.b, there, "allergy", `{"substance":"penicillin"}`)
	r.send(r.b, there, r.a)
	for _, key := range []string{"P", there} {
		r.a.expect(key, r.a.state(key), "Omar , 2 stays, 1 allergies, 0 tasks, 1 doses, 0 orders, 0 alerts")
	}
}

func TestTheSendersMergeLeavesOneChartAndItsUndoingIsRaised(t *testing.T) {
	for _, bothSent := range []bool{false, true} {
		r, _ := newRegion(t)
		r.write(r.a, "P", "allergy", `{"substance":"penicillin"}`)
		r.write(r.a, "T", "register", `{"alias":"Unknown man","admit":true,"ward":"A"}`)
		r.send(r.a, "T", r.b)
		if bothSent {
			r.send(r.a, "P", r.b)
		}
		merge := r.write(r.a, "T P", "merge", `{"into":"P"}`)
		r.send(r.a, "T", r.b)
		p := r.b.chart("T")
		r.b.expect("the tag's chart", []any{len(p.Keys), len(p.Allergies), r.b.alerts("T")}, "[2 1 []]")

		r.write(r.a, "P", "correction", `{"target":"%s"}`, merge)
		keeps, parts := "T", "P"
		if bothSent { // the chart was Omar's before the tag's was merged into it
			keeps, parts = parts, keeps
		}
		r.b.expect("one man stays on this chart", slices.Contains(p.Keys, r.send(r.a, keeps, r.b)), true)
		r.b.expect("the other man's records are raised", slices.Contains(r.b.alerts("T"), record.AlertReferral), true)
		apart := r.send(r.a, parts, r.b)
		r.b.expect("the other man goes on this chart", slices.Contains(p.Keys, apart), false)
		r.b.expect("his own is in dispute", r.b.alerts(apart), "[referral]")
	}
}

func TestADoseGivenElsewhereCountsAgainstItsOrderHere(t *testing.T) {
	for _, order := range []string{gentamicin, `{"drug":"gentamicin","dose":"240 mg","shape":"once"}`} {
		for _, retyped := range []bool{false, true} {
			for _, back := range []bool{false, true} {
				r, _ := newRegion(t)
				orders := map[*hospital]event.ID{r.a: r.write(r.a, "P", "drug_order", "%s", order)}
				r.send(r.a, "P", r.b)
				if retyped {
					orders[r.b] = r.write(r.b, "P", "drug_order", "%s", order)
				} else {
					orders[r.b] = r.continueOffer(r.b, "P")
				}
				from, to := r.a, r.b
				if back {
					from, to = to, from
				}
				r.write(from, "P", "drug_dose", `{"order":"%s"}`, orders[from])
				r.send(from, "P", to)
				to.expect("due, and alerts", []any{to.dueNow("P"), to.alerts("P")}, "[false []]")
				if !retyped {
					to.expect("offers", len(ReceivedBy(to.chart("P")).Offers), 0)
				}
			}
		}
	}
}

func TestATopUpElsewherePutsOffNoDose(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "P", "drug_order", gentamicin)
	r.send(r.a, "P", r.b)
	r.continueOffer(r.b, "P")
	r.write(r.a, "P", "drug_dose", `{"drug":"gentamicin","dose":"40 mg","route":"IV","order":"none"}`)
	once := r.write(r.a, "P", "drug_order", `{"drug":"gentamicin","dose":"40 mg","route":"IV"}`)
	r.write(r.a, "P", "drug_dose", `{"order":"%s"}`, once)
	r.send(r.a, "P", r.b)
	r.b.expect("due", r.b.dueNow("P"), true)
}

func TestAWithheldDoseAndOneWithARateTravel(t *testing.T) {
	for _, how := range []string{`"given":false,"reason":"no urine"`, `"rate":"10 mg/min"`} {
		r, _ := newRegion(t)
		r.write(r.a, "P", "drug_dose", `{"order":"%s",%s}`, r.write(r.a, "P", "drug_order", gentamicin), how)
		r.send(r.a, "P", r.b)
		r.continueOffer(r.b, "P")
		r.b.expect(how, r.b.chart("P").Orders[0].DueAt, r.a.chart("P").Orders[0].DueAt)
	}
}

func TestAnInfusionArrivesAsItWas(t *testing.T) {
	for doses, state := range []string{"not started", "running", "paused: glucose 2.1"} {
		r, _ := newRegion(t)
		order := r.write(r.a, "P", "drug_order", `{"drug":"insulin","rate":"6 units/h"}`)
		for _, how := range []string{`"given":true`, `"given":false,"reason":"glucose 2.1"`}[:doses] {
			r.write(r.a, "P", "drug_dose", `{"order":"%s",%s}`, order, how)
		}
		r.wait(30 * time.Hour)
		r.send(r.a, "P", r.b)
		if text := english.Of(ReceivedBy(r.b.chart("P")).Offers[0].Text); !strings.Contains(text, state) {
			t.Errorf("%s is offered as %s", state, text)
		}
		continued := r.continueOffer(r.b, "P")
		got, want := r.b.chart("P").Orders[0], r.a.chart("P").Orders[0]
		r.b.expect(state, []any{got.RunningSince, got.Withheld != nil, got.DueState}, []any{want.RunningSince, want.Withheld != nil, want.DueState})

		r.write(r.b, "P", "drug_dose", `{"order":"%s","given":false}`, continued)
		r.send(r.b, "P", r.a)
		r.a.expect("paused while he was away", []any{r.a.chart("P").Orders[0].RunningSince, r.a.alerts("P")}, "[0 []]")
	}
}

func TestAFileReplacesOnlyTheTriageThatItsAuthorHadSeen(t *testing.T) {
	r, _ := newRegion(t)
	r.send(r.a, "P", r.b)
	r.write(r.b, "P", "triage", `{"category":"red"}`)
	r.write(r.a, "P", "triage", `{"category":"green"}`)
	r.send(r.a, "P", r.b)
	r.b.expect("unseen", []any{r.b.chart("P").Triage.Category, r.b.alerts("P")}, "[red [triage]]")
	r.write(r.b, "P", "triage", `{"category":"yellow"}`)
	r.send(r.b, "P", r.a)
	r.a.expect("seen", []any{r.a.chart("P").Triage.Category, r.a.alerts("P")}, "[yellow []]")
}

func TestARepeatedFileGivesALaterStayNoTriageThatWasReplaced(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "P", "triage", `{"category":"yellow"}`)
	r.send(r.a, "P", r.b)
	r.write(r.b, "P", "triage", `{"category":"green"}`)
	r.send(r.b, "P", r.c)
	r.write(r.a, "P", "allergy", `{"substance":"nuts"}`)
	file := r.file(r.a, "P")
	r.c.admit(file)
	r.write(r.c, "P", "discharge", `{"outcome":"home"}`)
	r.write(r.c, "P", "register", `{"admit":true,"stay":"new"}`)
	r.c.admit(file)
	r.c.expect("the triage", r.c.chart("P").Triage.Category, "")
}

func TestARetypedRegistrationIsTheSamePatient(t *testing.T) {
	r, wrong := newRegion(t)
	r.send(r.a, "P", r.b)
	r.write(r.a, "P", "correction", `{"target":"%s"}`, wrong)
	r.write(r.a, "P", "register", `{"name":"Omar","age":"30","blood_group":"O+","admit":true}`)
	r.b.expect("the chart", []any{r.sendAsking(r.a, "P", r.b), r.b.chart("P").BloodGroup}, "[P O+]")
}

func TestVitalSignsDatedAheadDoNotBecomeTheLatest(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "P", "vitals", `{"spo2":99,"at":%d}`, r.a.Now.Add(24*time.Hour).UnixMilli())
	r.write(r.a, "P", "vitals", `{"spo2":78}`)
	r.send(r.a, "P", r.b)
	r.b.expect("SpO2", r.b.chart("P").Vitals.Field("spo2"), 78)
}

func TestAnOlderFileUndoesNothing(t *testing.T) {
	for _, clockAhead := range []time.Duration{0, 48 * time.Hour} {
		r, _ := newRegion(t)
		order := r.write(r.a, "P", "drug_order", gentamicin)
		weight := r.write(r.a, "P", "vitals", `{"weight":70}`)
		task := r.write(r.a, "P", "task", `{"task":"tourniquet"}`)
		older := r.file(r.a, "P")
		older.Cover.Made += clockAhead.Milliseconds()
		r.write(r.a, "P", "drug_order", `{"stop":"%s"}`, order)
		r.write(r.a, "P", "correction", `{"target":"%s"}`, weight)
		r.write(r.a, "P", "task", `{"task":"tourniquet","done":"%s"}`, task)
		r.write(r.a, "P", "register", `{"blood_group":"O+"}`)
		r.send(r.a, "P", r.b)
		records := len(r.b.Entries)
		r.b.admit(older)
		r.b.expect("records", len(r.b.Entries), records)

		r.c.admit(older)
		r.send(r.a, "P", r.c)
		r.c.expect("in the order of their making", r.c.chart("P").BloodGroup, "O+")
	}
}

func TestACorrectionOfACopyTravelsOnAndBackAndCanBeUndone(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "P", "drug_dose", `{"drug":"morphine","dose":"2 mg"}`)
	r.send(r.a, "P", r.b)
	r.send(r.b, "P", r.c)
	target := r.b.chart("P").Doses[0].ID
	for _, want := range []string{"[referral]", "[]"} {
		target = r.write(r.b, "P", "correction", `{"target":"%s"}`, target)
		for _, to := range []*hospital{r.a, r.c} {
			r.send(r.b, "P", to)
			to.expect("alerts and doses", []any{to.alerts("P"), len(to.chart("P").Doses)}, []any{want, 1})
		}
	}
}

func TestATaskDoneElsewhereIsDoneAtHome(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "P", "task", `{"task":"tourniquet"}`)
	r.write(r.a, "P", "surgery", `{"procedure":"laparotomy","packs_left":3}`)
	r.send(r.a, "P", r.b)
	r.write(r.b, "P", "task", `{"task":"tourniquet","done":"%s"}`, r.b.chart("P").Open.Recorded[0].Record)
	r.send(r.b, "P", r.a)
	if open := r.a.chart("P").Open.Recorded; len(open) != 1 || open[0].Kind != "packs" {
		t.Errorf("to do: %+v", open)
	}
}

func TestAWristbandThatAnotherPhoneUsedMeanwhileIsRaised(t *testing.T) {
	r, _ := newRegion(t)
	intake := r.b.plan(r.file(r.a, "P"))
	r.b.Offline(1)
	r.write(r.b, "P", "register", `{"alias":"Unknown man","admit":true,"ward":"B"}`)
	r.b.carryOut(intake, 1)
	r.b.expect("raised", slices.Contains(r.b.alerts("P"), record.AlertReferral), true)
}

// Up to 0.7.0, origins held the sender's stay, and a patient who was sent back could get a second chart.
func TestCopiesOfEarlierReleasesAreTheSameFacts(t *testing.T) {
	r, stay := newRegion(t)
	origin := idOf(r.a.server.Site).origin
	task := r.write(r.a, "P", "task", `{"task":"tourniquet"}`)
	dose := r.write(r.a, "P", "drug_dose", `{"drug":"morphine"}`)
	r.write(r.b, "P", "register", `{"name":"Omar","age":"30","blood_group":"A+","admit":true,"referred_record":"%s/arrival"}`, origin(stay))
	r.write(r.b, "P", "task", `{"task":"tourniquet","referred_record":"%s/tourniquet@%s"}`, origin(task), stay)
	r.b.expect("the chart", r.b.state(r.send(r.a, "P", r.b)), "Omar , 1 stays, 0 allergies, 1 tasks, 1 doses, 0 orders, 0 alerts")

	r.write(r.a, "P-R0000", "drug_dose", `{"drug":"morphine","at":%d,"referred_record":%q}`, r.a.chart("P").Doses[0].At, origin(dose))
	r.write(r.a, "P-R0000", "referral_received", `{}`)
	r.write(r.a, "P-R0000 P", "merge", `{"into":"P"}`)
	r.a.expect("doses, once the second chart is merged", len(r.a.chart("P").Doses), 1)
}

func TestAFileFromBeforeACorrectionDoesNotUndoIt(t *testing.T) {
	r, _ := newRegion(t)
	slip := r.write(r.a, "P", "allergy", `{"substance":"latex"}`)
	r.send(r.a, "P", r.c)
	mailed := r.file(r.a, "P")
	r.write(r.a, "P", "correction", `{"target":"%s"}`, slip)
	r.send(r.a, "P", r.b)
	r.send(r.b, "P", r.c)
	r.c.admit(mailed)
	r.c.expect("alerts", r.c.alerts("P"), "[referral]")
}

func TestAReferralTellsOfWrongBlood(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "GWB-1", "blood_receive", `{"group":"AB+","product":"red_cells"}`)
	r.write(r.a, "P", "register", `{"blood_group":"O-"}`)
	r.write(r.a, "P GWB-1", "transfusion", `{"volume_ml":300}`)
	for _, alert := range r.a.chart("P").Alerts {
		r.write(r.a, "P", "acknowledge", `{"alert":%q,"by":"Amina","decision":"watch the urine"}`, alert.ID)
	}
	r.send(r.a, "P", r.b)
	var read []string
	for _, line := range r.b.chart("P").Timeline {
		read = append(read, english.Of(clinic.Describe(line)))
	}
	if text := strings.Join(read, "\n"); !strings.Contains(text, "may not have suited") || !strings.Contains(text, "watch the urine") {
		t.Errorf("the receiver reads:\n%s", text)
	}
}
