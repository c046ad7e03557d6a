package server_test

import (
	"encoding/base64"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// dropServer gives how much memory the server had, apart from its disk. That includes pooled buffers, which outlive the
// first collection and not the second.
func (s *site) dropServer() int {
	live := func() int {
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	with := live()
	s.server = nil
	defer runtime.KeepAlive(s)
	return with - live()
}

// Each day has a page of ordinary records with some photos among them, and a page of photos alone.
func TestALongMissionWithPhotosDoesNotStayInMemory(t *testing.T) {
	const page, days, size, most = 8, 12, 1 << 20, 80 << 20
	// A sync.Pool keeps a buffer for each core that this one goroutine happens to visit, so give it one core.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	roomy := onRequest
	roomy.Budget = 4 << 30
	s := newSite(t, server.Config{PageSize: page}, slices.Repeat([]phone.Config{roomy}, 3)...)
	photograph := func(n int) {
		image := make([]byte, size*3/4)
		for range n {
			must(s.random.Read(image))
			body := fmt.Appendf(nil, `{"image":%q}`, base64.StdEncoding.EncodeToString(image))
			must(s.phones[0].Write(s.now, event.Write{Entities: []event.Entity{photographedPatient}, Kind: "photo", Body: body}))
			s.run(time.Second)
		}
	}
	for range days {
		s.write(page - 2)
		photograph(2 + page)
		s.pass(23 * time.Hour)
	}
	if st := s.server.Status(); st.Events != 2*page*days || st.Unsafe > 0 {
		t.Fatalf("%d events, of which %d are not safe", st.Events, st.Unsafe)
	}
	held := s.dropServer()
	t.Logf("the server has %d MiB", held>>20)
	if held > most {
		t.Errorf("after %d MiB of photos, the server has %d MiB in memory", days*(2+page), held>>20)
	}
}
