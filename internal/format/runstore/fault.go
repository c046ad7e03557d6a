package runstore

import "fmt"

// Fault is the line of a damage report that says why an item cannot be used.
func (it Item) Fault(err error) string {
	return fmt.Sprintf("entries %s to %d: %v", it.Span.First(), it.Span.To, err)
}
