package handover

import (
	"bytes"
	"io"
	"slices"
	"testing"
)

func TestAFileOfSeveralEnrolmentsThatIsCutAtAnyByteSaysSo(t *testing.T) {
	files := [][]byte{[]byte("the trial"), []byte("the site")}
	joined := Join(files)
	for size := len(severalMagic); size <= len(joined); size++ {
		var got [][]byte
		var last error
		for part, err := range Split(bytes.NewReader(joined[:size])) {
			if last = err; err == nil {
				got = append(got, must(io.ReadAll(part)))
			}
		}
		if whole := size == len(joined); whole != (last == nil) || whole && !slices.EqualFunc(got, files, bytes.Equal) {
			t.Errorf("%d bytes of %d give %q and %v", size, len(joined), got, last)
		}
	}
}
