package roster

import "strings"

// IsKey reports whether a store's key is one of the roster's.
func IsKey(key string) bool { return strings.HasPrefix(key, keyPrefix) }
