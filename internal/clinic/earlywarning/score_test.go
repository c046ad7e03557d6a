package earlywarning_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/earlywarning"
	"lifeboat/internal/clinic/identity"
)

// Each row has the readings on both sides of every threshold of the published charts, with their points.
func TestTheDefaultTableAtEveryThreshold(t *testing.T) {
	for _, c := range []struct{ age, sign, points string }{
		{"16", "resp", "8=3 9=1 11=1 12=0 20=0 21=2 24=2 25=3"},
		{"16", "spo2", "91=3 92=2 93=2 94=1 95=1 96=0"},
		{"16", "oxygen", "0=0 0.5=2"},
		{"16", "systolic", "90=3 91=2 100=2 101=1 110=1 111=0 219=0 220=3"},
		{"16", "pulse", "0=3 40=3 41=1 50=1 51=0 90=0 91=1 110=1 111=2 130=2 131=3"},
		{"16", "temp", "35=3 35.1=1 36=1 36.1=0 38=0 38.1=1 39=1 39.1=2"},
		{"16", "gcs", "3=3 14=3 15=0"},
		{"11 months", "resp", "9=4 10=2 19=2 20=1 29=1 30=0 49=0 50=1 59=1 60=2 69=2 70=4"},
		{"11 місяців", "pulse", "79=4 80=2 89=2 90=1 109=1 110=0 149=0 150=1 169=1 170=2 179=2 180=4"},
		{"٣ أسابيع", "systolic", "49=4 50=2 59=2 60=1 69=1 70=0 89=0 90=1 99=1 100=2 109=2 110=4"},
		{"1", "resp", "9=4 10=2 19=2 20=0 39=0 40=1 49=1 50=2 59=2 60=4"},
		{"4 роки", "pulse", "59=4 60=2 69=2 70=1 89=1 90=0 139=0 140=1 149=1 150=2 169=2 170=4"},
		{"4", "systolic", "49=4 50=2 59=2 60=1 79=1 80=0 99=0 100=1 119=1 120=2 129=2 130=4"},
		{"5", "resp", "9=4 10=2 14=2 15=1 19=1 20=0 24=0 25=1 39=1 40=2 49=2 50=4"},
		{"12", "pulse", "59=4 60=2 69=2 70=1 79=1 80=0 119=0 120=1 139=1 140=2 159=2 160=4"},
		{"12", "systolic", "69=4 70=2 79=2 80=1 89=1 90=0 109=0 110=1 119=1 120=2 129=2 130=4"},
		{"13", "resp", "9=4 10=1 14=1 15=0 24=0 25=1 29=1 30=2 39=2 40=4"},
		{"15", "pulse", "49=4 50=2 59=2 60=1 69=1 70=0 99=0 100=1 119=1 120=2 129=2 130=4"},
		{"15", "systolic", "79=4 80=2 89=2 90=1 99=1 100=0 119=0 120=1 129=1 130=2 139=2 140=4"},
		{"6/12", "pulse", "140=0"},
		{"7", "spo2", "91=4 92=1 94=1 95=0"},
		{"7", "oxygen", "0=0 1=1 2=2 5=2 6=4"},
		{"7", "refill", "2=0 3=2"},
	} {
		for pair := range strings.FieldsSeq(c.points) {
			reading, want := earlywarning.Reading{Sign: c.sign}, 0
			_, err := fmt.Sscanf(pair, "%f=%d", &reading.Value, &want)
			score := earlywarning.TableOf("").Score(identity.Identity{Age: c.age}, earlywarning.Readings{c.sign: {Reading: reading}})
			if err != nil || score.Points != want || score.AgeUnknown {
				t.Errorf("age %s, %s %s: got %+v (%v)", c.age, c.sign, pair, score, err)
			}
		}
	}
}

func expectFlag(t *testing.T, site clinic.Site, want string) {
	t.Helper()
	sum, err := site.Summary("P")
	got := ""
	if sum.Flag != nil {
		got = fmt.Sprint(sum.Flag.Name, " ", sum.Flag.Points, " ", sum.Flag.Level)
	}
	if got != want || err != nil {
		t.Errorf("the flag is %q (%v), want %q", got, err, want)
	}
}

func TestAFlagRestsOnTheLatestReadingOfEachSign(t *testing.T) {
	s := clinictest.New()
	site := clinic.Site{Read: s.Read}
	s.Write(1, "P", "register", `{"admit":true,"age":"40"}`)
	s.Now = s.Now.Add(2 * time.Hour)
	s.Write(1, "P", "vitals", `{"systolic":85,"spo2":97,"oxygen":4}`)
	s.Write(1, "P", "vitals", `{"pulse":"١٢٠"}`)
	expectFlag(t, site, "NEWS2 7 high")
	s.Write(1, "P", "vitals", `{"systolic":120,"pulse":70,"at":%d}`, s.Now.Add(-time.Hour).UnixMilli())
	s.Write(1, "P", "vitals", `{"systolic":"unrecordable"}`)
	expectFlag(t, site, "NEWS2 7 high")
	s.Write(1, "P", "vitals", `{"spo2":97}`) // which does not say that the oxygen is off
	expectFlag(t, site, "NEWS2 7 high")
	s.Write(1, "P", "vitals", `{"spo2":97,"oxygen":0}`)
	expectFlag(t, site, "NEWS2 5 medium")
	mistaken := s.Write(1, "P", "vitals", `{"systolic":120,"pulse":70}`)
	expectFlag(t, site, "")
	s.Write(1, "P", "correction", `{"target":%q}`, mistaken)
	expectFlag(t, site, "NEWS2 5 medium")
	s.Write(1, "P", "discharge", `{"outcome":"transferred"}`)
	expectFlag(t, site, "")
	s.Write(1, "P", "register", `{"admit":true}`)
	expectFlag(t, site, "")
}

func TestAFlagFollowsTheAgeAndTheSitesTable(t *testing.T) {
	s := clinictest.New()
	site := clinic.Site{Read: s.Read}
	s.Write(1, "P", "vitals", `{"pulse":140,"resp":40,"systolic":80}`)
	expectFlag(t, site, "NEWS2 9 high")
	s.Write(1, "P", "register", `{"born":%q}`, s.Now.AddDate(0, -6, 0).Format(time.DateOnly))
	expectFlag(t, site, "")
	site.Scores = "\ufeffScore: Ours\r\nmedium: 1\r\nhigh: 2\r\nPulse: 0 | 139,5: 1\r\n"
	expectFlag(t, site, "Ours 1 medium")
}

func TestAnAgeThatIsNotUnderstoodIsNotAnAdults(t *testing.T) {
	s := clinictest.New()
	site := clinic.Site{Read: s.Read}
	s.Write(1, "P", "register", `{"age":"child"}`)
	s.Write(1, "P", "vitals", `{"pulse":65,"resp":14}`)
	expectFlag(t, site, " 0 medium")
	s.Write(1, "P", "vitals", `{"gcs":6}`)
	s.Write(1, "P", "vitals", `{"gcs":66}`)
	expectFlag(t, site, " 0 high")
}

func TestFlagsOrderTheBoard(t *testing.T) {
	const high, medium, well = `{"systolic":60,"diastolic":40,"gcs":6}`, `{"resp":26}`, `{"pulse":70}`
	inOrder := [][2]string{
		{"red", high}, {"green", high}, {"red", medium}, {"red", well}, {"green", medium},
		{"", well}, {"yellow", well}, {"green", well}, {"grey", high}, {"black", high},
	}
	s := clinictest.New()
	var want []clinic.Summary
	for i, patient := range inOrder {
		key := fmt.Sprint("P", 99-i)
		s.Write(1, key, "triage", `{"category":%q}`, patient[0])
		s.Write(1, key, "vitals", "%s", patient[1])
		sum, _ := clinic.Site{Read: s.Read}.Summary(key)
		want = append(want, sum)
	}
	if !slices.EqualFunc(clinic.Board(want, ""), want, func(a, b clinic.Summary) bool { return a.Key == b.Key }) || want[0].Urgency() > 9 {
		t.Error("the board is in another order")
	}
}

func TestABadTableIsRefusedWithItsCause(t *testing.T) {
	const start = "score: A\nmedium: 1\nhigh: 2\n"
	for table, want := range map[string]string{
		"":                                   "from age 0",
		"pulse: 1":                           "line 1: begin with",
		start:                                "needs a sign",
		start + "from age: 5\npulse: 0":      "from age 0",
		start + "puls: 0":                    "line 4: “puls” is not one of the signs",
		start + "pulse: 0\npulse: 1":         "already has pulse",
		start + "pulse: 0 | 90: 1 | 80: 2":   "must rise",
		start + "pulse: 0 | 90":              "needs points",
		start + "pulse: 3 urgent":            "medium or high",
		start + "pulse: 0 | fast: 1":         "not a plain number",
		start + "pulse: 0\nmedium: 3":        "no lower than",
		start + "gcs: 0\n" + start + "gcs:0": "greater age",
	} {
		if _, err := earlywarning.ParseTable(table); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", table, err, want)
		}
	}
}

func TestAChildsHypothermiaOrHighFeverIsFlagged(t *testing.T) {
	for _, c := range []struct {
		age           string
		flagged, well []float64
	}{
		{"2 days", []float64{33, 35.4, 39}, []float64{35.5, 38.9}},
		{"3", []float64{35, 40}, []float64{35.1, 39.9}},
		{"9", []float64{35, 40}, []float64{35.1, 39.9}},
		{"15", []float64{35, 40}, []float64{35.1, 39.9}},
	} {
		for level, temperatures := range map[earlywarning.Level][]float64{earlywarning.Medium: c.flagged, "": c.well} {
			for _, temp := range temperatures {
				readings := earlywarning.Readings{"temp": {Reading: earlywarning.Reading{Sign: "temp", Value: temp}}}
				if score := earlywarning.TableOf("").Score(identity.Identity{Age: c.age}, readings); score.Level != level || score.Points != 0 {
					t.Errorf("age %s at %v °C: got %+v, want the level %q", c.age, temp, score, level)
				}
			}
		}
	}
}
