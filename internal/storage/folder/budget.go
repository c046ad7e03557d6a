package folder

import "lifeboat/internal/storage/durable"

// FollowSpace sets the budget of the store in a folder by a rule, from the bytes that it uses and those that are free beside
// it. It returns that budget.
func (s *Store) FollowSpace(dir string, rule func(used, free int64) int64) int64 {
	used, _ := s.Size()
	free, _ := durable.Space(dir)
	budget := rule(used, int64(min(free, 1<<60)))
	s.SetBudget(budget)
	return budget
}
