package referral

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

const failing = `{"pulse":140,"systolic":75,"resp":30,"spo2":85}`

func TestEveryStayThatAFileBeginsHasTheSendersFlag(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "P", "vitals", failing)
	r.write(r.a, "P", "vitals", `{"temp":37}`)
	route := []*hospital{r.a, r.b, r.a, r.b, r.c, r.a}
	for i, to := range route[1:] {
		r.write(route[i], "P", "discharge", transferred)
		r.send(route[i], "P", to)
		r.send(route[i], "P", to)
		p := to.chart("P")
		to.expect("flagged, sets and alerts", []any{p.Flag != nil, len(p.VitalsInOrder), to.alerts("P")}, "[true 2 []]")
		for _, set := range p.VitalsInOrder {
			to.expect("marked for hubs to pass on", set.Field("urgent"), true)
		}
	}
}

func TestTheSendersSignsOfSecondsBeforeClearNoFlag(t *testing.T) {
	r, _ := newRegion(t)
	r.send(r.a, "P", r.b)
	r.wait(0)
	taken := r.a.Now
	r.write(r.a, "P", "vitals", `{"pulse":70,"systolic":120,"resp":14,"spo2":99}`)
	r.b.Now = taken.Add(10 * time.Second)
	r.b.Write(1, "P", "vitals", failing)
	r.b.Now = taken.Add(20 * time.Second)
	r.b.admit(r.a.refer("P"))
	r.b.expect("flagged", r.b.chart("P").Flag != nil, true)
}

func TestATransferTypedAfterTheReturnLeavesThePatientOnABoard(t *testing.T) {
	r, _ := newRegion(t)
	r.wait(time.Hour)
	left := r.a.Now.UnixMilli()
	r.send(r.a, "P", r.b)
	r.wait(4 * time.Hour)
	r.send(r.b, "P", r.a)
	r.write(r.a, "P", "discharge", `{"outcome":"transferred","at":%d}`, left)
	r.a.expect("to sort", len(r.a.chart("P").ToSort), 1)
}

func TestAFileThatTwoWardsTookInIsOnBothBoards(t *testing.T) {
	for _, madeAgain := range []bool{false, true} {
		r, _ := newRegion(t)
		r.write(r.a, "P", "task", `{"task":"tourniquet"}`)
		intake := r.b.plan(r.file(r.a, "P"))
		second := intake
		if madeAgain {
			second = r.b.plan(r.file(r.a, "P"))
		}
		r.b.Offline(1)
		must(0, intake.Write("A", "", func(w event.Write) (event.ID, error) { return r.b.Write(2, "P", w.Kind, "%s", w.Body), nil }))
		r.b.carryOut(second, 1)
		p := r.b.chart("P")
		r.b.expect("boards, stays, tasks and alerts", []any{p.InWard("A"), p.InWard("B"), len(p.Stays), len(p.Open.Recorded), r.b.alerts("P")}, "[true true 1 1 [place]]")
		r.write(r.b, "P", "move", `{"ward":"B"}`)
		r.b.expect("alerts after a move", r.b.alerts("P"), "[]")
		r.write(r.b, "P", "discharge", `{"outcome":"home","stay":"%s"}`, p.Stay)
		r.b.expect("in care after a discharge", r.b.chart("P").InCare(), false)
	}
}

func TestASendersFastClockPutsOffNoTask(t *testing.T) {
	r, _ := newRegion(t)
	r.wait(2 * time.Hour)
	now := r.b.Now
	r.a.Now = now.Add(3 * time.Hour)
	r.a.Write(1, "P", "task", `{"task":"tourniquet","at":%d}`, r.a.Now.Add(-110*time.Minute).UnixMilli())
	r.a.Write(1, "P", "task", `{"task":"theatre","due":%d}`, r.a.Now.UnixMilli())
	r.a.Write(1, "P", "discharge", transferred)
	intake := r.b.admit(r.a.refer("P"))
	r.b.expect("a notice, and alerts", []any{intake.Notice != "", r.b.alerts("P")}, "[true [clock]]")
	for _, task := range r.b.chart("P").Open.Recorded {
		if wait := time.UnixMilli(task.Due).Sub(now); wait > 10*time.Minute {
			t.Errorf("%s is due in %v", task.Kind, wait)
		}
	}
	r.a.admit(r.b.refer("P"))
	r.a.expect("tasks, back at the sender", len(r.a.chart("P").Open.Recorded), 2)
	r.a.expect("alerts there, whose clock is still ahead", r.a.alerts("P"), "[clock]")
}

func TestAFileThatAdmitsNobodySaysSo(t *testing.T) {
	r, _ := newRegion(t)
	file := r.file(r.a, "P")
	r.b.admit(file)
	r.b.expect("the notice while he is here", r.b.plan(file).Notice, "")
	r.write(r.b, "P", "discharge", `{"outcome":"left"}`)
	r.b.expect("a notice once he has left", r.b.plan(file).Notice != "", true)
}

func TestWhatStaffStruckInALaterStayIsNotBroughtBack(t *testing.T) {
	for kind, body := range map[string]string{"task": `{"text":"remove the drain"}`, "vitals": failing} {
		r, _ := newRegion(t)
		r.write(r.a, "P", kind, "%s", body)
		r.write(r.a, "P", "discharge", transferred)
		r.send(r.b, r.send(r.a, "P", r.b), r.a)
		r.write(r.a, "P", "correction", `{"target":"%s"}`, r.a.chart("P").LastStay.Records.Of(kind)[0].ID)
		r.send(r.b, "P", r.a)
		r.a.expect(kind, len(r.a.chart("P").LastStay.Records.Of(kind)), 0)
		r.send(r.a, "P", r.b)
		r.b.expect("alerts at the other site", r.b.alerts("P"), "[referral]")
	}
}

func TestAnUndecidedHazardOfBloodIsRaisedAtEachSiteUntilOneDecides(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "GWB-1", "blood_receive", `{"group":"A+","product":"red_cells","expires":"2999-01-01"}`)
	r.write(r.a, "P GWB-1", "transfusion", `{"volume_ml":300}`)
	r.b.expect("alerts while the unit seems to suit him", r.b.alerts(r.send(r.a, "P", r.b)), "[]")
	r.write(r.a, "P", "register", `{"blood_group":"O+"}`)
	r.b.expect("alerts after a later file", r.b.alerts(r.send(r.a, "P", r.b)), "[referral mismatch]")
	r.c.expect("alerts at a third site", r.c.alerts(r.send(r.b, "P", r.c)), "[mismatch]")
	r.write(r.b, "P", "acknowledge", `{"alert":%q,"by":"Amina","decision":"no reaction"}`, r.b.chart("P").Alerts[1].ID)
	r.c.expect("alerts there after a decision", r.c.alerts(r.send(r.b, "P", r.c)), "[]")
}

func TestASecondWristbandThatAnotherPhoneUsedMeanwhileIsRaised(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "T", "triage", `{"category":"red"}`)
	r.write(r.a, "T P", "merge", `{"into":"P"}`)
	intake := r.b.plan(r.file(r.a, "P"))
	r.b.Offline(1)
	r.write(r.b, "T", "register", `{"alias":"Unknown man","admit":true,"ward":"B"}`)
	r.b.carryOut(intake, 1)
	r.b.expect("raised", slices.Contains(r.b.alerts("T"), record.AlertReferral), true)
}

func TestASendersSlowClockIsRaisedWhereAnEarlierFileShowsIt(t *testing.T) {
	for slow, alerts := range map[time.Duration][]string{0: nil, 3 * time.Hour: {record.AlertClock}} {
		r, _ := newRegion(t)
		out := r.file(r.a, "P")
		r.wait(time.Hour)
		r.b.Now = r.b.Now.Add(-slow)
		r.b.admit(out)
		r.b.Now = r.b.Now.Add(24 * time.Hour)
		back := r.b.refer("P")
		r.wait(slow + time.Hour)
		r.a.expect("alerts", r.a.alerts(r.a.admit(back).Patient), alerts)
	}
}

func TestAFileDisputesADeathOnlyIfItTellsOfLaterCare(t *testing.T) {
	for later, alerts := range map[[2]string]string{
		{"note", `{"text":"late"}`}: "[]", {"discharge", `{"outcome":"transferred"}`}: "[]",
		{"vitals", `{"pulse":80}`}: "[death]", {"surgery", `{"procedure":"laparotomy"}`}: "[death]",
	} {
		r, _ := newRegion(t)
		r.write(r.a, "P", "triage", `{"category":"red"}`)
		r.write(r.a, "P", "vitals", `{"pulse":140}`)
		r.write(r.a, "P", "task", `{"task":"other","text":"dressing"}`)
		r.send(r.a, "P", r.b)
		r.write(r.a, "P", "drug_dose", `{"drug":"morphine","dose":"5 mg"}`)
		r.write(r.b, "P", "discharge", `{"outcome":"died"}`)
		r.wait(time.Hour)
		r.write(r.a, "P", later[0], "%s", later[1])
		p := r.b.chart(r.send(r.a, "P", r.b))
		r.b.expect(later[0], []any{r.b.alerts("P"), p.Discharged, len(p.Doses)}, []any{alerts, "died", 1})
	}
}
