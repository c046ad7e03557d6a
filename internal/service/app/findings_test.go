package app

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/service/english"
)

// warnings gives the words of the dangers and questions that a Draft draws.
func (a offline) warnings(draft string) []phrase.Phrase {
	return ask[[]phrase.Phrase](a, "warnings", draft)
}

// checkUnit checks the form that receives a unit, moves it, or gives it to a patient.
func (a offline) checkUnit(use string) blood.Check {
	var u struct {
		Number, Code, Patient, Moving, Product string
		Expires                                json.RawMessage
		At                                     int64
	}
	if err := json.Unmarshal([]byte(use), &u); err != nil {
		a.t.Fatal(err)
	}
	body := map[string]any{"product": u.Product, "expires": u.Expires, "at": cmp.Or(u.At, a.siteNow())}
	write := map[string]any{"type": "blood_unit", "key": "unread", "kind": "blood_receive", "body": body}
	label := &Label{u.Number, u.Code}
	if u.Patient != "" {
		write["type"], write["key"], write["kind"] = "patient", u.Patient, "transfusion"
	} else if u.Moving != "" {
		write["key"], label = u.Number, nil
		write["kind"] = map[string]string{"out": "blood_handover", "back": "blood_return", "away": "blood_discard"}[u.Moving]
	}
	checked := ask[Checked](a, "check", asJSON(Draft{Write: json.RawMessage(asJSON(write)), Now: a.siteNow(), Label: label}))
	return blood.Check{Key: checked.Unit, Findings: checked.Findings}
}

// draws gives the words of the dangers and questions that a record on a patient's chart draws.
func (a offline) draws(key, kind, body string) string {
	draft := fmt.Sprintf(`{"write":{"type":"patient","key":%q,"kind":%q,"body":%s},"now":%d}`, key, kind, body, a.siteNow())
	return strings.Join(english.Each(a.warnings(draft)), " ")
}

func TestAFormKnowsWhatAColleagueRecordedAMomentBefore(t *testing.T) {
	for _, served := range []bool{true, false} {
		inWard(t, func(t *testing.T, w *darkWard) {
			readers := []offline{w.bea} // so many that most are sent no copy of a new write
			for i := range 5 {
				readers = append(readers, w.enrol(fmt.Sprint("reader ", i), "A"))
			}
			all := append([]offline{w.amal}, readers...)
			for i := range readers {
				w.amal.write(fmt.Sprint("Q-", i), "register", `"body":{"ward":"A","blood_group":"O+"}`)
				w.write(unit(fmt.Sprint("WBB-", i)), "blood_receive", `{"group":"O+","product":"red_cells","expires":"2999-01-01"}`)
			}
			useAll(time.Minute, all...)
			if !served {
				w.stop()
				useAll(10*time.Second, all...)
			}
			for i, reader := range readers {
				key, bag := fmt.Sprint("Q-", i), fmt.Sprint("WBB-", i)
				want := func(got, words string) {
					t.Helper()
					if !strings.Contains(got, words) {
						t.Errorf("server: %v, reader %d: the form says %q, and not %q", served, i, got, words)
					}
				}
				w.amal.write(key, "allergy", `"body":{"substance":"penicillin"}`)
				time.Sleep(200 * time.Millisecond)
				want(reader.draws(key, "drug_order", `{"drug":"amoxicillin"}`), "Allergic to penicillin")

				must(w.amal.Call("write", fmt.Appendf(nil, `{"type":"blood_unit","key":%q,"kind":"blood_discard","body":{}}`, bag)))
				time.Sleep(200 * time.Millisecond)
				given := reader.checkUnit(fmt.Sprintf(`{"number":%q,"patient":%q}`, bag, key))
				want(strings.Join(english.Each(given.Findings.Texts()), " "), "was discarded")

				w.amal.write(fmt.Sprint("N-", i), "register", `"body":{"ward":"A"}`)
				time.Sleep(200 * time.Millisecond)
				want(ask[WristbandCheck](reader, "checkWristband", fmt.Sprintf(`"N-%d"`, i)).Wearer, "N-")

				w.amal.write(fmt.Sprint("N-", i), "move", fmt.Sprintf(`"body":{"ward":"office","bed":"%d"}`, i+1))
				time.Sleep(200 * time.Millisecond)
				want(reader.draws(key, "move", fmt.Sprintf(`{"ward":"office","bed":"%d"}`, i+1)), "already in bed")
				useAll(time.Second, all...)
			}
		})
	}
}

func TestABedIsCheckedInAnyWardHoweverItIsWritten(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.do(func(s *server.Server) { must(0, s.Set(roster.SettingBeds, "A: 1-4\nB: 1-3\nOverflow: 1-2")) })
		chen := w.enrol("chen", "B")
		chen.write("P-3", "register", `"body":{"name":"Cy","ward":"B","bed":"bed 2"}`)
		useAll(time.Minute, w.amal, w.bea, chen)
		for place, want := range map[string]string{
			`"ward":"B","bed":"2"`: "already in bed", `"ward":"ward b","bed":"B2"`: "already in bed", `"ward":"B","bed":"3"`: "",
			`"ward":"A","bed":"2"`: "", `"ward":"B","bed":"9"`: "has no bed", `"ward":"Overflow"`: "", `"ward":"Theatre 2"`: "",
			`"ward":"Overflw"`: "The wards are: A, B, office, Overflow",
		} {
			if got := w.bea.draws("P-1", "move", "{"+place+"}"); !strings.Contains(got, want) || want == "" && got != "" {
				t.Errorf("%s draws %q, want %q", place, got, want)
			}
		}
		if got := w.bea.draws("P-3", "move", `{"ward":"B","bed":"2"}`); got != "" {
			t.Errorf("a patient's own bed draws %q", got)
		}
		if got := asJSON(ask[Places](w.bea, "places", `"B"`).FreeBeds); got != `["1","3"]` {
			t.Errorf("the free beds are %s", got)
		}
	})
}

func TestAFormWarnsOfExpiredBloodThoughItsPhoneHasLostTheDate(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.write(unit("U-1"), "blood_receive", fmt.Sprintf(`{"group":"O-","product":"red_cells","expires":%q}`, time.Now().AddDate(0, 0, -2).Format(time.DateOnly)))
		useAll(time.Minute, w.amal, w.bea)
		w.stop()
		w.bea.Close()
		right, lost := w.clock, (365 * 24 * time.Hour).Milliseconds()
		w.bea = w.open(Config{Store: w.bea.records, Cache: w.bea.cache, Clock: func() clock.Now {
			now := right()
			now.Wall -= lost
			return now
		}})
		w.bea.use(10*time.Second, onScreen)
		write := json.RawMessage(`{"type":"patient","key":"P-1","kind":"transfusion","body":{}}`)
		checked := ask[Checked](w.bea, "check", asJSON(Draft{Write: write, Now: right().Wall - lost, Label: &Label{Number: "U-1"}}))
		if said := strings.Join(english.Each(checked.Findings.Texts()), " "); !strings.Contains(strings.ToLower(said), "expired") {
			t.Errorf("the form says %q", said)
		}
	})
}
