package app

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

// withAMoveElsewhere runs a test in an outage, after ward B has moved and triaged a patient who has a request at the laboratory.
func withAMoveElsewhere(t *testing.T, test func(t *testing.T, w *darkWard, chen offline)) {
	inWard(t, func(t *testing.T, w *darkWard) {
		chen := w.enrol("chen", "B")
		chen.write("B-1", "register", `"body":{"ward":"B","bed":"1","name":"Idris"}`)
		chen.write("B-1", "triage", `"body":{"category":"green"}`)
		chen.write("B-1", "task", `"body":{"task":"lab","tests":"crossmatch"}`)
		useAll(time.Minute, w.amal, w.bea, chen)
		w.stop()
		useAll(10*time.Second, w.amal, w.bea, chen)
		chen.write("B-1", "triage", `"body":{"category":"red"}`)
		chen.write("B-1", "move", `"body":{"ward":"C","bed":"4"}`)
		useAll(time.Minute, w.amal, w.bea, chen)
		test(t, w, chen)
	})
}

func TestWithNoServerAWorklistFollowsItsPatients(t *testing.T) {
	withAMoveElsewhere(t, func(t *testing.T, w *darkWard, chen offline) {
		var list Worklist
		for range 20 {
			list = ask[Worklist](w.bea, "worklist", `"lab"`)
			if list.Uncounted == 0 && (len(list.Rows) != 1 || !strings.Contains(asJSON(list.Rows[0].Patient), `"ward":"C"`) || list.Rows[0].Patient.Triage.Category != "red") {
				t.Fatalf("with no caution, the worklist has %s", asJSON(list.Rows))
			}
			useAll(200*time.Millisecond, w.amal, w.bea, chen)
		}
		if list.Uncounted > 0 {
			t.Errorf("%d charts stay unread", list.Uncounted)
		}
	})
}

func TestWithNoServerFindFollowsItsMatches(t *testing.T) {
	for _, text := range []string{`"B-1"`, `"Idris"`} {
		withAMoveElsewhere(t, func(t *testing.T, w *darkWard, chen offline) {
			if found := ask[Found](w.bea, "find", text); !strings.Contains(english.Of(found.Lacks), "still fetching") {
				t.Errorf("at first it finds %v under %q", found.Matches, english.Of(found.Lacks))
			}
			useAll(3*time.Second, w.amal, w.bea, chen)
			found := ask[Found](w.bea, "find", text)
			if found.Matches[0].Ward != "C" || !strings.Contains(english.Of(found.Lacks), "has what the phones in touch have written") {
				t.Errorf("it finds %v under %q", found.Matches, english.Of(found.Lacks))
			}
		})
	}
}

func TestAnAppFollowsAnotherWardsPatientOnlyWhileAListShowsThem(t *testing.T) {
	withAMoveElsewhere(t, func(t *testing.T, w *darkWard, chen offline) {
		follows := func(after time.Duration) (covered bool) {
			useAll(after, w.amal, w.bea, chen)
			w.bea.view(func(v *live.View) { covered = v.Covers(topics.Bedside(patient("B-1"))) })
			return covered
		}
		if follows(0) {
			t.Error("it follows them before any list has")
		}
		if ask[Found](w.bea, "find", `"B-1"`); !follows(3*time.Second) || follows(time.Minute) {
			t.Error("it does not follow them just while Find is in use")
		}
	})
}

func TestWithNoServerFindGivesTheWardThatTheChartDoes(t *testing.T) {
	for name, shift := range map[string]time.Duration{"from paper": -time.Hour, "planned": 2 * time.Hour} {
		withAMoveElsewhere(t, func(t *testing.T, w *darkWard, chen offline) {
			chen.write("B-1", "move", `"body":{"ward":"D","bed":"2","at":"`+time.Now().Add(shift).Format(time.RFC3339)+`"}`)
			for range 3 {
				ask[Found](w.bea, "find", `"B-1"`)
				useAll(2*time.Second, w.amal, w.bea, chen)
			}
			got, want := ask[Found](w.bea, "find", `"B-1"`).Matches[0].Ward, ask[Found](chen, "find", `"B-1"`).Matches[0].Ward
			if got != "C" || want != "C" {
				t.Errorf("after a move that is %s, another ward finds them in %s, and their own in %s", name, got, want)
			}
		})
	}
}

func TestAnotherWardsListsSeekTheStampsUnderADispute(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		chen := w.enrol("chen", "B")
		chen.write("B-1", "register", `"body":{"ward":"B","bed":"1","name":"Idris"}`)
		chen.write("B-1", "task", `"body":{"task":"lab","tests":"crossmatch"}`)
		useAll(time.Minute, w.amal, w.bea, chen)
		w.bea.Close()
		chen.write("B-1", "triage", `"body":{"category":"red"}`)
		useAll(2*time.Second, chen)
		w.hub.SyncNow()
		useAll(2*time.Second, chen)
		w.stop()
		w.reopen(&w.bea)
		useAll(10*time.Second, w.amal, w.bea, chen)
		must(w.hub.Write(event.Write{Entities: []event.Entity{patient("B-1")}, Kind: "triage", Body: []byte(`{"category":"green"}`)}))
		var list Worklist
		for range 30 {
			useAll(time.Second, w.amal, w.bea, chen)
			list = ask[Worklist](w.bea, "worklist", `"lab"`)
		}
		if len(list.Rows) != 1 || list.Rows[0].Patient.Triage.Category != "green" {
			t.Errorf("the worklist has %s", asJSON(list.Rows))
		}
	})
}
