package app

import (
	"fmt"
	"testing"
)

func TestAnOrderWithAnUnreadIntervalStaysUntilItIsStopped(t *testing.T) {
	for interval, want := range map[string]int{
		`"every_h":"q6h"`: 1, `"every_h":-6`: 1, `"every_h":1e300`: 1, `"every_h":{"value":6}`: 1,
		`"dosageInstruction":[{"timing":{"repeat":{"period":6,"periodUnit":"h"}}}]`: 1,
		`"every_h":0`: 0, `"every_h":null`: 0, `"every_h":""`: 0,
	} {
		a := newOffline(t)
		orders := func() int { return len(ask[Chart](a, "chart", `{"key":"P"}`).Orders) }
		order := a.write("P", "drug_order", `"body":{`+interval+`}`)
		if a.write("P", "drug_dose", fmt.Sprintf(`"body":{"order":"%s"}`, order)); orders() != want {
			t.Errorf("%s: %d orders after a dose, want %d", interval, orders(), want)
		}
		if a.write("P", "drug_order", fmt.Sprintf(`"body":{"stop":"%s"}`, order)); orders() != 0 {
			t.Errorf("%s: the order could not be stopped", interval)
		}
	}
}
