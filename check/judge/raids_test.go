package judge

import (
	"slices"
	"testing"

	"lifeboat/check/record"
)

func TestARaidThatLosesOrReordersAWriteIsCaught(t *testing.T) {
	for name, c := range map[string]struct {
		plant  func(*record.View)
		broken []Claim
	}{
		"sound":     {func(*record.View) {}, nil},
		"lost":      {func(v *record.View) { v.Lines = v.Lines[:1] }, []Claim{outlivesARaid}},
		"reordered": {func(v *record.View) { slices.Reverse(v.Lines) }, []Claim{inOrderPastOne}},
	} {
		o := newOutage()
		o.trial.Source = record.Raid
		c.plant(o.trial)
		v := o.judge()
		broken := slices.DeleteFunc(v.Broken(), func(claim Claim) bool { return claim.Promise != 14 })
		if !slices.Equal(broken, c.broken) || v.Claims[outlivesARaid] == nil {
			t.Errorf("%s: broken %v, want %v", name, broken, c.broken)
		}
	}
}
