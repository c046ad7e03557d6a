package stays_test

import "testing"

// Release 0.6.0 kept each of these patients on ward B's board, so an upgrade must not take them off it.
func TestAReturnThatNamesNoStayIsOnItsWardsBoard(t *testing.T) {
	for _, story := range []string{
		"admit days green home readmit@30m",
		"admit days home home@20h readmit@1h",
		"admit days home home@0s readmit@1h",
		"admit days home move@1h red",
		"admit days home move@1h order dose",
		"admit days move red home@48h",
		"admit days move@1h home@48h",
		"move days home move@1h red@1h",
		"move days home@48h readmit home@48h",
		"admit days home@48h move red order referred@47h",
		"admit days home@48h move red order referred@49h",
		"admit home days tag-red merge order days home readmit@8h",
		"admit home days tag-vitals merge red order",
		"admit days tag-red home@48h merge",
		"admit days tag-vitals home merge red",
		"admit days tag-vitals home@48h merge order",
		"admit days home tag-vitals@7h merge order",
		"admit days home@48h tag-vitals merge home@48h red",
		"admit days home@48h tag-vitals merge red order referred@48h",
		"admit days home@48h tag-vitals@50h tag-vitals@1h merge red",
	} {
		if p := fold(t, tell(story)); !p.InCare() || !p.InWard("B") {
			t.Errorf("%q reads %q", story, reading(p))
		}
		if p := fold(t, tell(story+" home")); p.InCare() {
			t.Errorf("%q and then a discharge reads %q", story, reading(p))
		}
	}
}

// These records may all be a finished stay's paperwork, so they must not pass for a return without a question.
func TestPaperworkThatNamesNoStayIsNeverTakenForAReturnInSilence(t *testing.T) {
	for _, story := range []string{
		"admit days move@50h red@49h home@48h order",
		"admit days red home move@1h order",
		"admit days home@48h move home@48h",
		"admit days move order home@30m",
		"admit days move@5h red home home@48h",
		"admit days home readmit@23h",
		"admit days home tag-vitals@60h merge red",
		"admit days home@48h tag-vitals@60h merge order",
		"admit days home@48h tag-vitals@51h tag-vitals@50h merge red",
		"admit home days tag-red merge home readmit@1h green@1h",
	} {
		if p := fold(t, tell(story)); p.InCare() && len(p.ToSort) == 0 {
			t.Errorf("%q reads %q", story, reading(p))
		}
	}
}
