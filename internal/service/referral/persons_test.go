package referral

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/flowsheet"
)

func TestTwoPatientsWhomTheSenderHadMergedEachGetTheirOwnChart(t *testing.T) {
	for _, into := range []string{"P", "Q"} { // whichever of them came first
		for _, order := range [][]string{{"P", "Q"}, {"Q", "P"}} {
			r, _ := newRegion(t)
			r.write(r.a, "Q", "register", `{"name":"Sami","blood_group":"O+","admit":true,"ward":"A"}`)
			merge := r.write(r.a, "P Q", "merge", `{"into":%q}`, into)
			r.send(r.a, into, r.b)
			r.write(r.a, "P Q", "correction", `{"target":%q}`, merge)
			for _, key := range append(order, order...) {
				at := r.send(r.a, key, r.b)
				r.b.expect("the chart of "+key, []any{at == into, r.b.chart(at).Name}, []any{key == into, r.a.chart(key).Name})
			}
		}
	}
}

func TestAPatientWhomTheSenderHasSplitOffKeepsTheirChart(t *testing.T) {
	r, omar := newRegion(t)
	r.send(r.a, "P", r.b)
	r.write(r.a, "P", "register", `{"name":"Karim","age":"60","admit":true}`)
	r.write(r.a, "P Q", "split", `{"into":"Q","records":[%q]}`, omar)
	r.b.expect("Omar's chart", r.send(r.a, "Q", r.b), "P")
	r.b.expect("their names", []string{r.b.chart(r.send(r.a, "P", r.b)).Name, r.b.chart("P").Name}, "[Karim Omar]")
}

func TestAWristbandThatTheSenderGaveToAnotherLeadsToAnotherChart(t *testing.T) {
	for _, retyped := range []string{
		`"name":"Jon Bakr","age":"70"`, `"name":"Jon Bakr","age":"30"`, `"alias":"Unknown boy","age":"5"`, `"alias":"Unknown man"`,
		`"name":"Omaima","age":"30"`, `"name":"Amar","age":"70"`, `"name":"Omaar","age":"30"`, `"name":"Omar","age":"3"`, `"name":"Omar Said"`,
	} {
		r, omar := newRegion(t)
		r.write(r.a, "P", "note", `{"text":"seen"}`)
		r.send(r.a, "P", r.b)
		r.write(r.a, "P", "correction", `{"target":%q}`, omar)
		r.write(r.a, "P", "register", `{"admit":true,%s}`, retyped)
		back := r.file(r.b, "P")
		for to, file := range map[*hospital]Contents{r.b: r.file(r.a, "P"), r.a: back} {
			planned := to.plan(file)
			to.expect(retyped+" is on the other's chart, and is asked about", []any{planned.Patient == "P", len(planned.Questions)}, "[false 1]")
			to.expect(retyped+", if staff say that they are one", to.admitAnswering(file, Same).Patient, "P")
		}
	}
}

func TestAStopThatIsDatedAheadIsRaisedOnlyIfTheOrderWouldOutlastIt(t *testing.T) {
	for stoppedFirst, alerts := range map[bool]string{true: "[]", false: "[referral]"} {
		r, _ := newRegion(t)
		order := r.write(r.a, "P", "drug_order", `{"drug":"gentamicin","dose":"80 mg","every_h":8}`)
		for _, stops := range []bool{stoppedFirst, !stoppedFirst} {
			if stops {
				r.write(r.a, "P", "drug_order", `{"stop":%q,"at":%d}`, order, r.a.Now.Add(48*time.Hour).UnixMilli())
			} else {
				r.continueOffer(r.b, r.send(r.a, "P", r.b))
			}
		}
		r.b.expect("alerts", r.b.alerts(r.send(r.a, "P", r.b)), alerts)
	}
}

func TestAFluidBalanceIsTheSameAtEachSite(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "P", "fluid_balance", `{"iv_ml":1000,"urine_ml":200}`)
	r.write(r.a, "P", "surgery", `{"procedure":"laparotomy","blood_loss_ml":2500}`)
	r.write(r.a, "P G1", "transfusion", `{"volume_ml":300}`)
	r.write(r.a, "P G1", "transfusion", `{"volume_ml":100,"reaction":"fever"}`)
	for _, way := range [][2]*hospital{{r.a, r.b}, {r.a, r.b}, {r.b, r.c}, {r.c, r.a}} {
		to := way[1]
		balance := flowsheet.Fluids(to.chart(r.send(way[0], "P", to)).LastStay.Records, to.Now.UnixMilli())[0]
		to.expect("in and out", []float64{balance.In, balance.Out}, "[1100 2700]")
	}
}

func TestADisputeOverWhoseChartItIsLastsUntilStaffMerge(t *testing.T) {
	for _, intoNew := range []bool{false, true} {
		r, omar := newRegion(t)
		r.send(r.a, "P", r.b)
		r.write(r.a, "P", "correction", `{"target":%q}`, omar)
		r.write(r.a, "P", "register", `{"name":"Karim","admit":true}`)
		r.send(r.a, "P", r.b)
		apart := r.send(r.a, "P", r.b)
		r.b.expect("the new chart's alert, and the old one's task", []any{r.b.alerts(apart), r.b.chart("P").Open.Recorded[0].Text}, []any{"[referral]", apart})
		into := map[bool]string{false: "P", true: apart}[intoNew]
		r.write(r.b, "P "+apart, "merge", `{"into":%q}`, into)
		r.b.expect("the next file's chart, and its alerts", []any{r.send(r.a, "P", r.b), strings.Contains(fmt.Sprint(r.b.chart(into).Alerts), "mayBeOnePerson")}, []any{into, false})
	}
}

func TestAPatientWhoIsNamedAndRenamedKeepsOneChart(t *testing.T) {
	for _, first := range [][2]string{{"triage", `{"category":"red"}`}, {"register", `{"admit":true}`}, {"register", `{"admit":true,"alias":"Unknown man"}`}} {
		r, _ := newRegion(t)
		r.write(r.a, "T", first[0], "%s", first[1])
		for _, name := range []string{"Karim", "Jon", "Sami", ""} {
			r.b.expect(first[1], []string{r.send(r.a, "T", r.b), r.send(r.b, "T", r.c), r.send(r.c, "T", r.a)}, "[T T T]")
			r.write(r.a, "T", "register", `{"name":%q}`, name)
		}
	}
}

func TestAnUnregisteredPatientWhoseFirstRecordIsCorrectedKeepsOneChart(t *testing.T) {
	r, _ := newRegion(t)
	slip := r.write(r.a, "T", "triage", `{"category":"red"}`)
	r.write(r.a, "T", "allergy", `{"substance":"latex"}`)
	r.send(r.a, "T", r.b)
	r.write(r.a, "T", "correction", `{"target":%q}`, slip)
	r.b.expect("the charts", []string{r.send(r.a, "T", r.b), r.send(r.b, "T", r.a)}, "[T T]")
}

func TestAPatientWhoIsRegisteredAgainOnTheRightWristbandKeepsTheirChart(t *testing.T) {
	r, omar := newRegion(t)
	allergy := r.write(r.a, "P", "allergy", `{"substance":"latex"}`)
	r.send(r.a, "P", r.b)
	r.write(r.a, "P", "correction", `{"target":%q}`, omar)
	r.write(r.a, "Q", "register", `{"name":"Omar","age":"30","admit":true}`)
	r.write(r.a, "P Q", "split", `{"into":"Q","records":[%q]}`, allergy)
	r.write(r.a, "P", "register", `{"name":"Jon","age":"70","admit":true}`)
	r.a.expect("the charts that staff are asked about", len(r.a.plan(r.file(r.b, "P")).Questions), 2)
	r.b.expect("the charts", []string{r.a.carryOut(must(r.a.planWith(r.file(r.b, "P"), Answers{"Q": Same, "P": Different})), 1).Patient, r.sendAsking(r.a, "Q", r.b)}, "[Q P]")
}

func TestAFileMergesNoChartsWithUnlikeNames(t *testing.T) {
	for _, into := range []string{"P", "Q"} {
		r, _ := newRegion(t)
		r.write(r.a, "Q", "register", `{"name":"Sami","admit":true,"ward":"A"}`)
		r.send(r.a, "P", r.b)
		r.send(r.a, "Q", r.b)
		r.write(r.a, "P Q", "merge", `{"into":%q}`, into)
		r.write(r.a, into, "register", `{"name":"Sami"}`)
		r.b.expect("the file's chart, and where the two lead", []string{r.send(r.a, into, r.b), keyOfChart(r.b.chart("P")), keyOfChart(r.b.chart("Q"))}, []string{into, "P", "Q"})
	}
}

func TestAFileOfAnEarlierReleaseThatHadMergedTwoPeopleIsNotTakenForTheFirstToArrive(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "Q", "register", `{"name":"Sami","admit":true,"ward":"A"}`)
	merge := r.write(r.a, "P Q", "merge", `{"into":"Q"}`)
	file := r.file(r.a, "Q")
	file.Cover.Person = ""
	r.b.admit(file)
	r.write(r.a, "P Q", "correction", `{"target":%q}`, merge)
	r.b.expect("Omar is on Sami's chart, and Sami's", []any{r.send(r.a, "P", r.b) == "Q", must(r.b.planWith(r.file(r.a, "Q"), Answers{"Q": Same})).Patient}, "[false Q]")
	for to, file := range map[*hospital]Contents{r.b: r.file(r.a, "Q"), r.a: r.file(r.b, "Q")} {
		planned := to.plan(file)
		asked := slices.ContainsFunc(planned.Questions, func(p Person) bool { return p.Wristband == "Q" })
		to.expect("Sami's chart is found or asked about, and Omar's is not taken", (planned.Patient == "Q" || asked) && planned.Patient != "P", true)
	}
}

func TestAnEarlierReleasesWithdrawalGivesNoReasonAndIsACorrection(t *testing.T) {
	r, omar := newRegion(t)
	r.send(r.a, "P", r.b)
	r.write(r.a, "P", "correction", `{"target":%q}`, omar)
	r.write(r.a, "P", "register", `{"name":"Omar","admit":true}`)
	file := r.file(r.a, "P")
	file.Cover.Person, file.Cover.Unregistered, file.History[0].Body = "", nil, []byte("{}")
	r.b.expect("the chart", r.b.admitAnswering(file, Same).Patient, "P")
}

func TestAPatientWhoTravelledWithNoDetailsKeepsOneChartWhateverEachSiteCallsThem(t *testing.T) {
	for _, first := range [][2]string{{"triage", `{"category":"red"}`}, {"register", `{"admit":true}`}} {
		r, _ := newRegion(t)
		r.write(r.a, "T", first[0], "%s", first[1])
		r.send(r.a, "T", r.b)
		r.write(r.a, "T", "register", `{"name":"Mohammed Said"}`)
		r.write(r.b, "T", "register", `{"name":"Muhammad Said"}`)
		back := r.file(r.b, "T")
		r.b.expect(first[0], []string{r.send(r.b, "T", r.c), r.sendAsking(r.a, "T", r.c), r.sendAsking(r.a, "T", r.b), r.a.admitAnswering(back, Same).Patient}, "[T T T T]")
	}
}

func TestAnUnnamedPatientWhoseAgeIsStruckAndRetypedKeepsOneChart(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "T", "register", `{"admit":true}`)
	slip := r.write(r.a, "T", "register", `{"age":"30"}`)
	r.send(r.a, "T", r.b)
	r.write(r.a, "T", "correction", `{"target":%q}`, slip)
	r.write(r.a, "T", "register", `{"age":"50"}`)
	back := r.file(r.b, "T")
	r.b.expect("the charts", []string{r.sendAsking(r.a, "T", r.b), r.a.admitAnswering(back, Same).Patient}, "[T T]")
}

func TestAnArrivalWithNoDetailsDoesNotMakeTheNextWearerTheSamePerson(t *testing.T) {
	for _, slip := range []string{"struck", "split", "merged", "left", "new stay", "arrived"} {
		r, _ := newRegion(t)
		r.write(r.a, "T", "register", `{"admit":true}`)
		r.send(r.a, "T", r.b)
		r.write(r.b, "T", "register", `{"name":"Karim"}`)
		key, jon := "T", `{"name":"Jon"}`
		switch slip {
		case "struck":
			r.write(r.a, "T", "correction", `{"target":%q}`, r.write(r.a, "T", "register", `{"name":"Karim"}`))
		case "split":
			r.write(r.a, "T Q", "split", `{"into":"Q","records":[%q]}`, r.write(r.a, "T", "register", `{"name":"Karim"}`))
		case "merged":
			key = "Q"
			r.write(r.a, "T Q", "merge", `{"into":"Q"}`)
		case "left":
			r.write(r.a, "T", "discharge", `{"outcome":"transferred"}`)
			jon = `{"name":"Jon","ward":"A"}`
		case "new stay":
			jon = `{"name":"Jon","stay":"new"}`
		default:
			jon = `{"name":"Jon","admit":true}`
		}
		r.write(r.a, key, "register", "%s", jon)
		r.b.expect(slip+": Jon goes on Karim's chart", r.send(r.a, key, r.b) == "T", false)
	}
}

// sendAsEarlierRelease sends a file that names no person, as those of 0.7.0 do not.
func (r *region) sendAsEarlierRelease(key string) string {
	file := r.file(r.a, key)
	file.Cover.Person = ""
	return r.b.admitAnswering(file, Same).Patient
}

func TestAnEarlierReleasesSecondFileFindsAPatientWithTwoStaysWhomTheReceiverHasRenamed(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "P", "discharge", `{"outcome":"home"}`)
	r.write(r.a, "P", "register", `{"name":"Omar","admit":true,"stay":"new"}`)
	r.sendAsEarlierRelease("P")
	r.write(r.b, "P", "register", `{"name":"Oumer"}`)
	r.b.expect("the chart", r.sendAsEarlierRelease("P"), "P")
}

func TestAnEarlierReleasesSecondFileFindsAnUnregisteredPatientWhoseFirstRecordWasCorrected(t *testing.T) {
	r, _ := newRegion(t)
	slip := r.write(r.a, "T", "triage", `{"category":"green"}`)
	r.write(r.a, "T", "allergy", `{"substance":"latex"}`)
	r.sendAsEarlierRelease("T")
	r.write(r.a, "T", "correction", `{"target":%q}`, slip)
	r.write(r.a, "T", "triage", `{"category":"red"}`)
	r.b.expect("the chart", r.sendAsEarlierRelease("T"), "T")
}
