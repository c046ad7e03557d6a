package server_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/storage/store/memstore"
)

func TestABoardCostsTheSameAfterAWriteOnAnyChart(t *testing.T) {
	cost := func(records int) uint64 {
		s := newSite(t, server.Config{Care: cases.Care()})
		written := 0
		write := func() {
			written++
			must(s.server.Submit(fmt.Sprint(written), clinical("vitals", `{"pulse":80}`, inpatient)))
		}
		for range records {
			write()
		}
		s.run(time.Second)
		x := s.index(memstore.NewFileCache(), "")
		return leastAllocated(func() {
			write()
			if rows := s.board(x).rows; len(rows) != 1 {
				t.Fatalf("the board has %v", rows)
			}
		})
	}
	short, long := cost(100), cost(1000)
	knownbug.Expect(t, "N4155", long < 2*short, "it takes %d bytes with 100 records, and %d with 1,000", short, long)
}
