package auditing

import (
	"slices"

	"lifeboat/internal/model/trust"
)

// EncryptWith chooses which of the log's keys encrypts from now on. The others still open what they have encrypted.
func (l *Log) EncryptWith(key trust.SharedKey) {
	if i := slices.Index(l.keys, key); i > 0 {
		l.keys = slices.Concat(l.keys[i:], l.keys[:i]) // a new list, since a reader may have the old one
	}
}
