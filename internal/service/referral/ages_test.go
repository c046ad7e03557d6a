package referral

import "testing"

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
