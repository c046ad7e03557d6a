package drill_test

import (
	"testing"

	"lifeboat/internal/harness/drill"
)

// outage loses two phones after ten minutes with no server, in which they made about 400 writes.
func outage(t *testing.T, fields string, timeline ...string) *drill.Report {
	t.Helper()
	timeline = append(timeline, destroyed, `{"at_s": 600, "do": "phone_lost", "phones": "1,3"}`, `{"at_s": 630, "do": "server_starts"}`)
	return pass(t, drill.Options{Scenario: small(t, `"run_s": 700, `+fields, timeline...)})
}

func TestPhonesLostInAnOutageTakeOnlyTheirLastMomentsWithThem(t *testing.T) {
	t.Parallel()
	r := outage(t, `"outage_real_s": 20, "phones": {"native": "0,1", "powered": "1"},`)
	if r.LostForGood > 20 || r.Unheard != 2 || r.Recovered != r.Written-r.LostForGood {
		t.Errorf("want nearly every write, and the two authors unheard:\n%v", r)
	}
	if r.CopiedSamples < 20 || *r.CopiedP99Ms == 0 || *r.OutageAirShare == 0 || r.SeenSamples == 0 || *r.SeenP99Ms == 0 {
		t.Errorf("the outage was not measured:\n%v", r)
	}
}

func TestWritesThatCannotBeCopiedAreCountedAsLostForGood(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fields string
		steps  []string
	}{
		"only browsers":           {fields: `"phones": {"native": "none"},`},
		"the authors are cut off": {steps: []string{`{"at_s": 0, "do": "phone_blackholed", "phones": "1,3"}`}},
		// Ten minutes at this rate carry 75 kB, and each copy of the outage's 1,200 writes crosses twice.
		"the channel is too narrow": {steps: []string{`{"at_s": 0, "do": "channel_degraded", "mbit_s": 0.001, "for_s": 610}`}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r := outage(t, c.fields, c.steps...); r.LostForGood < 200 {
				t.Errorf("skipped time copied what the phones could not have:\n%v", r)
			}
		})
	}
}
