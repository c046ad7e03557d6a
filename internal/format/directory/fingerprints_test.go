package directory_test

import (
	"maps"
	"testing"

	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// everyOtherPage is a Source's Sealed.
func everyOtherPage(page event.Span) (seal uint64, fingerprint event.Hash, ok bool) {
	return uint64(page.From) << 40, event.Digest(pack.Encode(page)), page.From/pageSize%2 == 0
}

func TestVolumesListEachFingerprintUnderItsOwnPageAndSeal(t *testing.T) {
	guide := drawn(1).guide(t)
	want := directory.Fingerprints{}
	for _, page := range guide.Covered().Pages() {
		if seal, fingerprint, ok := everyOtherPage(page); ok {
			want[directory.SealedPage{Page: page, Seal: seal}] = fingerprint
		}
	}
	if got := guide.Fingerprints(); len(want) == 0 || !maps.Equal(got, want) {
		t.Errorf("they list %v, want %v", got, want)
	}
}
