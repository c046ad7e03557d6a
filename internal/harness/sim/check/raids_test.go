package check

import "testing"

func TestTheOddsOfMissingAreThoseOfEveryDraw(t *testing.T) {
	const all = 9
	for holders := range all + 1 {
		draws, misses := 0.0, 0.0
		for a := range all {
			for b := range a {
				for lowest := range b {
					draws++
					if lowest >= holders {
						misses++
					}
				}
			}
		}
		if got := oddsOfMissing(holders, 3, all); got < misses/draws-1e-9 || got > misses/draws+1e-9 {
			t.Errorf("with %d holders the odds are %g, want %g", holders, got, misses/draws)
		}
	}
}

func TestTwentyFourCopiesAreEnoughAtAnySite(t *testing.T) {
	for all := 24; all <= 5000; all++ {
		if odds := oddsOfMissing(24, (all+2)/3, all); odds > worstOdds {
			t.Fatalf("among %d phones the odds are %g", all, odds)
		}
	}
}
