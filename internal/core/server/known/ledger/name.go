package ledger

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// baseName names a file after its page and its items, so that it is found again only while it matches them.
func baseName(page event.Span, items []runstore.Item) string { return stem(page, items) + fileSuffix }

func supplementName(page event.Span, items []runstore.Item) string {
	return stem(page, items) + "-bodies" + fileSuffix
}

// essentialsName is for a base that has only the index and the essentials of its items.
func essentialsName(page event.Span, items []runstore.Item) string {
	return stem(page, items) + "-essentials" + fileSuffix
}

func stem(page event.Span, items []runstore.Item) string {
	h := sha256.New()
	for _, it := range items {
		h.Write([]byte(it.Key))
	}
	return fmt.Sprintf("%016x-%08x-%x", uint64(page.Term), page.From, h.Sum(nil)[:12])
}

// IsDecodedPage reports whether a name is that of a decoded page in this release's format. A server deletes any other
// file in its file cache.
func IsDecodedPage(name string) bool {
	stem, ok := strings.CutSuffix(name, fileSuffix)
	return ok && stem != "" && !strings.Contains(stem, ".")
}
