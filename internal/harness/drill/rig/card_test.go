package rig

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// The drill skips time once a server has shown no progress for 20 s, and one batch can take a slow card longer.
func TestACardReportsEachBlockThatItIsBehindWith(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		write := card(0.01, &out)
		if write(cardBlock / 2); out.Len() != 0 {
			t.Errorf("a write that did not wait was reported: %q", out.String())
		}
		began := time.Now()
		write(5 * cardBlock)
		if got, took := strings.Count(out.String(), CardReport), time.Since(began); got != 5 || took < 25*time.Second {
			t.Errorf("five blocks took %v, and were reported %d times", took, got)
		}
	})
}
