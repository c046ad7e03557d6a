package phone

import (
	"slices"
	"strings"
)

// Revertible reports whether a record's older value is better than none, where damage has destroyed the newest.
//
// A write of the outbox is then sent again, and counts once. The identity keeps its key. The state keeps the boots by which
// the phone is known, and its duty is not believed after any damage.
func Revertible(key string) bool {
	return strings.HasPrefix(key, outboxPrefix) || key == stateKey || slices.Contains(identityKeys, key)
}
