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

func stem(page event.Span, items []runstore.Item) string {
	h := sha256.New()
	for _, it := range items {
		h.Write([]byte(it.Key))
	}
	return fmt.Sprintf("%016x-%08x-%x", uint64(page.Term), page.From, h.Sum(nil)[:12])
}

// IsDecodedPage reports whether a file in a file cache is named as a decoded page of this format is. A server deletes the others.
func IsDecodedPage(name string) bool {
	stem, ok := strings.CutSuffix(name, fileSuffix)
	return ok && stem != "" && !strings.Contains(stem, ".")
}
