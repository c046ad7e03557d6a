package referral

import (
	"strings"
	"testing"

	"lifeboat/internal/service/english"
)

func TestALaterFileLeavesABirthThatItsSenderNeverSaw(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "P", "register", `{"age":"about 18"}`)
	r.send(r.a, "P", r.b)
	r.write(r.b, "P", "register", `{"born":"2013-01-01"}`)
	r.write(r.a, "P", "register", `{"age":"about 20"}`)
	r.send(r.a, "P", r.b)
	r.b.expect("birth and alerts", []any{r.b.chart("P").Born, r.b.alerts("P")}, "[2013-01-01 [age]]")
	r.write(r.b, "P", "register", `{"age":"13"}`)
	r.b.expect("once staff have chosen", []any{r.b.chart("P").Born, r.b.alerts("P")}, "[2013-01-01 []]")
}

func TestABirthThatTheSenderPutsBackArrives(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "P", "register", `{"born":"2019-01-01"}`)
	r.send(r.a, "P", r.b)
	r.write(r.b, "P", "register", `{"age":"37"}`)
	r.send(r.b, "P", r.a)
	r.write(r.a, "P", "register", `{"born":"2019-01-01"}`)
	r.send(r.a, "P", r.b)
	r.b.expect("age, birth and alerts", []any{r.b.chart("P").Age, r.b.chart("P").Born, r.b.alerts("P")}, "[ 2019-01-01 [referral]]")
}

func TestAnAgeInDisputeTravels(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "P", "register", `{"age":"37","born":"2019-01-01"}`)
	r.a.expect("at the sender", r.a.alerts("P"), "[age]")
	r.send(r.a, "P", r.b)
	r.b.expect("at the receiver", r.b.alerts("P"), "[age]")
	r.b.expect("its words", strings.Contains(english.Of(r.b.chart("P").Alerts[0].Text), "2019-01-01 or 37"), true)
	r.send(r.b, "P", r.c)
	r.c.expect("at the next site", r.c.alerts("P"), "[age]")

	r.write(r.b, "P", "register", `{"age":"37"}`)
	r.b.expect("once staff there have given it", r.b.alerts("P"), "[]")
	r.send(r.a, "P", r.b)
	r.b.expect("after another file with the same dispute", r.b.alerts("P"), "[]")
	r.send(r.b, "P", r.c)
	r.c.expect("after a file that settles it", r.c.alerts("P"), "[]")
}
