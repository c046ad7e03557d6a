package app

import (
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/service/english"
)

func TestPaperDatesAndCountsCareAsTheChartDoes(t *testing.T) {
	a := newOffline(t)
	const hour = 3_600_000
	start := now() - 100*hour
	write := func(kind, fields string, args ...any) {
		a.write("P", kind, `"body":{`+fmt.Sprintf(fields, args...)+`}`)
	}
	write("register", `"name":"Amina","at":%d`, start)
	write("surgery", `"procedure":"relook","start":%d`, start+50*hour)
	write("surgery", `"procedure":"laparotomy","start":%d`, start+2*hour)
	for n := range int64(2) {
		write("drug_dose", `"drug":"ceftriaxone","at":%d,"referred_record":"site:dose%d"`, start+n*hour, n)
	}
	write("drug_dose", `"drug":"ceftriaxone","at":%d`, start+12*hour)
	write("discharge", `"outcome":"home","at":%d`, start+60*hour)
	write("discharge", `"outcome":"home","report_items":["43"]`)

	paper := ask[Paper](a, "paper", `"P"`)
	if first := paper.Operations[0]; first.At != start+2*hour || !strings.Contains(english.Of(first.Text), "laparotomy") {
		t.Errorf("the operations are %+v", paper.Operations)
	}
	if c := paper.Courses[0]; c.Doses != 1 || c.First != start+12*hour {
		t.Errorf("the doses here are %+v", c)
	}
	if paper.Discharge.At != start+60*hour {
		t.Errorf("the discharge is %+v", paper.Discharge)
	}
}
