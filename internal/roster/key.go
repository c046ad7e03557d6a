package roster

import "strings"

// IsKey reports whether a store's key is that of a piece of the roster.
func IsKey(key string) bool { return strings.HasPrefix(key, keyPrefix) }
