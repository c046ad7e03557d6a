package words

import (
	"slices"
	"strings"
)

// unknownWords are the ways of saying that a detail is not known, as Fold gives them.
var unknownWords = []string{"", "-", "?", "??", "n/a", "nk", "n/k", "unk", "not known", "pending", "inconnu", "inconnue", "desconocido", "مجهول"}

// IsUnknown reports whether a detail is blank, or only says that it is not known, as "Unknown man" does.
func IsUnknown(written string) bool {
	plain := strings.TrimSpace(Fold(written))
	return slices.Contains(unknownWords, plain) || strings.HasPrefix(plain, "unknown")
}
