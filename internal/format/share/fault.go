package share

import "fmt"

// Fault describes what is wrong with a stored share.
func (it Item) Fault(err error) string {
	return fmt.Sprintf("the share of entries %s to %d: %v", it.Block.Span.First(), it.Block.Span.To, err)
}
