package phone

import "time"

const (
	// MostBudget is the most that a phone takes of its storage, unless its budget has been set.
	MostBudget = 1_000_000_000
	// WeighStorageEvery is how often a host should work such a budget out again.
	WeighStorageEvery = time.Minute
)

// BudgetFor is the budget of a phone that has not been given one: half of the storage that it has or could take, from
// DefaultBudget up to MostBudget. It is never less than the phone uses already. So when other apps fill the storage, the
// phone stops taking more and a server releases it by degrees, and it never has to drop a last copy.
func BudgetFor(used, free int64) int64 {
	return min(max((used+free)/2, used, DefaultBudget), MostBudget)
}
