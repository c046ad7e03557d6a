package clinic_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/flowsheet"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
)

// midMinute starts a story whose writes fall 37 s into their minutes. It also gives the minute of the first, as a form would.
func midMinute() (s *clinictest.Story, shown int64) {
	s = clinictest.New()
	shown = s.Now.UnixMilli()
	s.Now = s.Now.Add(37 * time.Second)
	return s, shown
}

func TestAChangeOfDetailsFollowsWhatItsAuthorSawWhateverItsDate(t *testing.T) {
	for _, before := range []time.Duration{0, time.Minute, 3 * time.Hour} {
		s, shown := midMinute()
		s.Write(1, "P", "register", `{"admit":true,"age":"3 yrs 2 mo","blood_group":"A+","complaint":"fall","ward":"A","report_items":["9"]}`)
		s.Write(1, "P", "register", `{"name":"Asha","report_items":["2"]}`)
		s.Write(1, "G1", "blood_receive", `{"group":"A+","product":"RC"}`)
		at := shown - before.Milliseconds()
		s.Write(2, "P", "register", `{"name":"Usha","age":"4","blood_group":"B+","at":%d}`, at)
		s.Write(2, "P", "register", `{"age":"3","blood_group":"O+","complaint":"burn","report_items":["13"],"report_items_clear":["9"],"at":%d}`, at)
		s.Write(2, "G1", "blood_receive", `{"group":"O+","product":"RC","at":%d}`, at)
		p := patient(t, s, "P")
		equal(t, "details", []any{p.Name, p.Age, p.BloodGroup, p.Complaint, len(p.Alerts)}, []any{"Usha", "3", "O+", "burn", 0})
		equal(t, "ticks", stays.TickTexts(p.LastStay.Ticked()), []string{"2", "13"})
		equal(t, "the unit's group", unit(t, s).Group, "O+")
	}
}

func TestAChangeThatIsDatedInAnEarlierStayMendsTheChart(t *testing.T) {
	s, shown := midMinute()
	s.Write(1, "P", "register", `{"admit":true,"name":"Asha","age":"30","ward":"A"}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Now = s.Now.Add(48 * time.Hour)
	s.Write(1, "P", "register", `{"admit":true,"name":"Asha","age":"30","ward":"A","stay":"new"}`)
	s.Write(1, "P", "register", `{"age":"3","at":%d}`, shown)
	equal(t, "age", patient(t, s, "P").Age, "3")
}

func TestATickThatIsPutBackUnderItsDayCountsOnThatDay(t *testing.T) {
	s, shown := midMinute()
	s.Write(1, "P", "register", `{"admit":true,"ward":"A"}`)
	s.Now = s.Now.Add(48 * time.Hour)
	s.Write(1, "P", "register", `{"report_items":["9","13","2"]}`)
	s.Write(1, "P", "register", `{"report_items_clear":["9","2"]}`)
	at := shown + time.Hour.Milliseconds()
	s.Write(1, "P", "register", `{"report_items":["9","13"],"at":%d}`, at)
	s.Write(1, "P", "problem", `{"problem":"burn","text":"burn","report_items":["2"],"at":%d}`, at)
	days := map[string]int64{}
	for _, tick := range patient(t, s, "P").LastStay.Ticked() {
		days[tick.Code()] = tick.Record.At()
	}
	equal(t, "ticks", days, map[string]int64{"9": at, "13": at, "2": at})
}

func TestAnotherGroupFromPaperThatMendsNothingIsRaised(t *testing.T) {
	for phone, ward := range map[event.PhoneID]string{2: "A", 3: ""} {
		s, shown := midMinute()
		s.Offline(3)
		s.Write(1, "P", "register", `{"ward":"A","blood_group":"A+"}`)
		s.Write(phone, "P", "register", `{"ward":%q,"blood_group":"O+","at":%d}`, ward, shown-time.Hour.Milliseconds())
		p := patient(t, s, "P")
		equal(t, "group", []any{p.BloodGroup, alertKinds(p)}, []any{"", []string{"group"}})
	}
}

func TestAFindingFollowsWhatItsAuthorSawInItsMinute(t *testing.T) {
	for _, c := range []struct {
		name           string
		first, second  time.Duration // into the minute
		secondIsLatest bool
	}{
		{"to the minute", 37 * time.Second, 0, true},
		{"both to the minute", 0, 0, true},
		{"the minute before", 37 * time.Second, -time.Minute, false},
		{"an earlier second", 37 * time.Second, 10 * time.Second, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			s, shown := midMinute()
			s.Write(1, "P", "register", `{"admit":true,"ward":"A"}`)
			order := s.Write(1, "P", "drug_order", `{"drug":"heparin","shape":"infusion","rate":"5 ml/h"}`)
			s.Now = s.Now.Add(2 * time.Hour)
			write := func(phone event.PhoneID, into time.Duration, category, ward string, pulse int, given bool) {
				at := shown + (time.Hour + into).Milliseconds()
				s.Write(phone, "P", "triage", `{"category":%q,"at":%d}`, category, at)
				s.Write(phone, "P", "move", `{"ward":%q,"at":%d}`, ward, at)
				s.Write(phone, "P", "vitals", `{"pulse":%d,"at":%d}`, pulse, at)
				s.Write(phone, "P", "lab_panel", `{"results":{"lactate":%d},"at":%d}`, pulse, at)
				s.Write(phone, "P", "drug_dose", `{"order":%q,"given":%t,"at":%d}`, order, given, at)
			}
			write(1, c.first, "red", "C", 90, true)
			write(2, c.second, "green", "B", 80, false)
			p := patient(t, s, "P")
			want := []any{"red", "C", []string{"pulse 90"}, "90", true}
			if c.secondIsLatest {
				want = []any{"green", "B", []string{"pulse 80"}, "80", false}
			}
			result := flowsheet.LatestResults(p.LastStay.Records).Last().Field("results.lactate")
			equal(t, "state", []any{p.Triage.Category, p.Place.Ward, readings(p), result, p.Orders[0].RunningSince != 0}, want)
			equal(t, "alerts", alertKinds(p), []string(nil))
		})
	}
}
