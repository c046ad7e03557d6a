package referral

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

var errCut = errors.New("the power failed")

// admitPart makes only the first writes of an intake, and reports whether that left any out.
func (h *hospital) admitPart(c Contents, writes int) (key string, cut bool) {
	in := h.plan(c)
	err := in.Write("B", "Noor", func(w event.Write) (event.ID, error) {
		if writes--; writes < 0 {
			return event.ID{}, errCut
		}
		keys := ""
		for _, entity := range w.Entities {
			keys += entity.Key + " "
		}
		return h.Write(1, keys, w.Kind, "%s", w.Body), nil
	})
	return in.Patient, err != nil
}

func (r region) care() {
	r.write(r.a, "P", "note", `{"text":"comfortable"}`)
	r.write(r.a, "P", "triage", `{"category":"red"}`)
	r.write(r.a, "P", "allergy", `{"substance":"drug %d"}`, len(r.a.Entries))
	r.write(r.a, "P", "task", `{"task":"tourniquet"}`)
	r.write(r.a, "P", "vitals", `{"spo2":78,"pulse":150,"resp":32}`)
	r.write(r.a, "P", "drug_dose", `{"order":"%s"}`, r.write(r.a, "P", "drug_order", gentamicin))
}

// beforeACutFile has what may have happened before the file that is cut.
var beforeACutFile = map[string]func(region){
	"nothing": func(region) {},
	"the sender merged two wristbands": func(r region) {
		r.write(r.a, "T", "register", `{"alias":"Unknown man","admit":true,"ward":"A"}`)
		r.write(r.a, "T P", "merge", `{"into":"P"}`)
	},
	"the sender merged two that it had sent": func(r region) {
		r.write(r.a, "T", "register", `{"alias":"Unknown man","admit":true,"ward":"A"}`)
		r.send(r.a, "T", r.b)
		r.send(r.a, "P", r.b)
		r.write(r.a, "T P", "merge", `{"into":"P"}`)
	},
	"the receiver gave out the wristband": func(r region) { r.write(r.b, "P", "register", `{"name":"Sara","admit":true}`) },
	"an earlier file":                     func(r region) { r.care(); r.send(r.a, "P", r.b) },
	"an earlier file with other details": func(r region) {
		r.send(r.a, "P", r.b)
		r.write(r.a, "P", "register", `{"age":"31"}`)
	},
	"an earlier stay": func(r region) {
		r.care()
		r.send(r.a, "P", r.b)
		r.write(r.b, "P", "discharge", `{"outcome":"transferred"}`)
	},
}

func TestAReferralThatIsCutAtAnyWriteSaysSoUntilItIsMended(t *testing.T) {
	mends := map[string]func(region, Contents) string{
		"the same file": func(r region, file Contents) string { return r.b.admit(file).Patient },
		"a later file":  func(r region, _ Contents) string { return r.send(r.a, "P", r.b) },
	}
	for name, before := range beforeACutFile {
		begin := func(t *testing.T) (region, Contents) {
			r, _ := newRegion(t)
			before(r)
			r.care()
			return r, r.file(r.a, "P")
		}
		outcome := func(h *hospital, key string) string {
			p := h.chart(key)
			return fmt.Sprint(h.state(key), len(p.Keys), len(p.Offers), p.Flag != nil, p.Place.Ward, len(unmarked(key)) == len(key))
		}
		for how, mend := range mends {
			t.Run(name+", and then "+how, func(t *testing.T) {
				whole, file := begin(t)
				whole.b.admit(file)
				want := outcome(whole.b, mend(whole, file))
				for writes := 1; ; writes++ {
					r, file := begin(t)
					key, cut := r.b.admitPart(file, writes)
					at := fmt.Sprintf("after %d writes, ", writes)
					r.b.expect(at+"the chart says that it has part of a file", record.HasCutReferral(r.b.chart(key).Alerts), cut)
					if !cut {
						return
					}
					if onward, err := r.b.gather(key); err == nil {
						r.b.expect(at+"a file of that chart lacks records", slices.Contains(onward.Cover.Lacks, LacksRecords), true)
					}
					r.b.expect(at+"the mended chart's wristband", mend(r, file), key)
					r.b.expect(at+"the mended chart", outcome(r.b, key), want)
				}
			})
		}
	}
}

func TestOnlyAllOfAFileEndsTheCautionOfACutOne(t *testing.T) {
	cut := func(r region) bool { return record.HasCutReferral(r.b.chart("P").Alerts) }
	r, _ := newRegion(t)
	earlier := r.file(r.a, "P")
	r.care()
	file := r.file(r.a, "P")
	r.b.admitPart(file, 2)
	r.b.admit(earlier)
	r.b.expect("after an earlier file", cut(r), true)
	r.write(r.b, "P", "acknowledge", `{"alert":%q}`, r.b.chart("P").Alerts[0].ID)
	r.b.expect("after an acknowledgement", cut(r), true)
	r.c.admit(file)
	r.send(r.c, "P", r.b)
	r.b.expect("after the file of a site that had all of it", cut(r), false)
	r.write(r.b, "P", "correction", `{"target":"%s"}`, record.History(r.b.chart("P").Timeline).Covers().Last().ID)
	r.b.expect("after that one's cover is struck", cut(r), false)
}

func TestACutFileForAPatientWhoHasDiedSaysSo(t *testing.T) {
	r, _ := newRegion(t)
	r.send(r.a, "P", r.b)
	r.care()
	r.write(r.b, "P", "discharge", `{"outcome":"died"}`)
	file := r.file(r.a, "P")
	r.b.admitPart(file, 2)
	r.b.expect("in care, and alerts", []any{r.b.chart("P").InCare(), r.b.alerts("P")}, "[false [cut_referral]]")
	r.b.admit(file)
	r.b.expect("once it is mended", []any{r.b.chart("P").InCare(), r.b.alerts("P")}, "[false []]")
}

func TestAmendingTheArrivalOfACutFileDoesNotEndItsCaution(t *testing.T) {
	amendments := map[string]func(r region, arrival event.ID){
		"struck": func(r region, arrival event.ID) { r.write(r.b, "P", "correction", `{"target":"%s"}`, arrival) },
		"given to another patient": func(r region, arrival event.ID) {
			r.write(r.b, "P Q", "split", `{"into":"Q","records":["%s"]}`, arrival)
		},
	}
	for how, amend := range amendments {
		t.Run(how, func(t *testing.T) {
			r, _ := newRegion(t)
			r.care()
			file := r.file(r.a, "P")
			r.b.admitPart(file, 2)
			arrival := r.b.chart("P").Timeline[0].ID
			amend(r, arrival)
			r.write(r.b, "P", "register", `{"name":"Omar","admit":true,"ward":"B"}`)
			stands := func(rec *record.Record) bool { return rec.ID == arrival && rec.Stands() }
			r.b.expect("the arrival counts", slices.ContainsFunc(r.b.chart("P").Timeline, stands), false)
			r.b.expect("the caution is up", record.HasCutReferral(r.b.chart("P").Alerts), true)
			if key := r.b.admit(file).Patient; key != "P" {
				r.write(r.b, key+" P", "merge", `{"into":"P"}`)
			}
			r.b.expect("once it is taken in again, the caution is up", record.HasCutReferral(r.b.chart("P").Alerts), false)
			r.b.expect("allergies", len(r.b.chart("P").Allergies) > 0, true)
		})
	}
}
