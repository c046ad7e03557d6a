package phone

import "testing"

func TestABudgetFollowsTheFreeStorage(t *testing.T) {
	const mb = 1_000_000
	for name, c := range map[string]struct{ used, free, want int64 }{
		"a roomy phone":              {0, 20_000 * mb, MostBudget},
		"a tight one":                {0, 600 * mb, 300 * mb},
		"the same, once it is used":  {250 * mb, 350 * mb, 300 * mb},
		"other apps have filled it":  {250 * mb, 0, 250 * mb},
		"its storage cannot be told": {0, 0, DefaultBudget},
	} {
		if got := BudgetFor(c.used, c.free); got != c.want {
			t.Errorf("%s: %d, want %d", name, got, c.want)
		}
	}
}
