package archive_test

import (
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/archive"
	"lifeboat/internal/storage/store/storetest"
)

// An atTheEnd is an empty reader that notes the memory in use when it is read.
type atTheEnd struct{ live *int }

func (r atTheEnd) Read([]byte) (int, error) {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	*r.live = int(m.HeapAlloc)
	return 0, io.EOF
}

func TestCheckingAnArchiveTakesNoMemoryForEachChart(t *testing.T) {
	const charts = 50_000
	s, c := smallHistory(t)
	e := s.entries[0]
	s.entries = nil
	for n := range uint32(charts) {
		e.Position.Seq, e.Entities = n+1, []event.Entity{{Type: "specimen", Key: fmt.Sprint(n)}}
		s.entries = append(s.entries, e)
	}
	text := strings.Join(s.lines(t), "")
	s.entries = nil
	var before, during int
	_, err := archive.Verify(io.MultiReader(atTheEnd{&before}, strings.NewReader(text), atTheEnd{&during}), c)
	storetest.Must(t, err)
	knownbug.Expect(t, "N4103", during-before < 50*charts, "it takes %d bytes for each", (during-before)/charts)
	runtime.KeepAlive(text)
}
