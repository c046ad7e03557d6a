package judge

import (
	"slices"
	"testing"

	"lifeboat/check/record"
)

func TestAWriteInSharesIsSafeOnlyIfEverySetOfPhonesGivesIt(t *testing.T) {
	for sets, broken := range map[int]bool{2: true, 3: false} {
		d := newDay()
		drop(d.phoneC, 0)
		for range sets {
			d.extra = append(d.extra, record.Record{View: &record.View{Source: record.AllButTwo, Lines: d.export.Lines}})
		}
		if got := d.judge().Broken(); slices.Contains(got, safeDurable) != broken {
			t.Errorf("given by %d of three sets: %v are broken", sets, got)
		}
	}
}
