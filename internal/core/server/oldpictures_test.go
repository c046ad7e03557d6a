package server_test

import (
	"encoding/base64"
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/model/event"
)

func TestMissingPicturesOfAnEarlierReleaseBlockNothingAndTheCheckpointStillMatches(t *testing.T) {
	const pictures = 12
	s := sharingSite(t, 40, 0)
	for n := range pictures {
		image := make([]byte, photoBytes)
		must(s.random.Read(image))
		old := event.Event{ID: event.ID{Phone: 7, Boot: 1, Counter: uint32(n + 1)}, Kind: "picture", Entities: []event.Entity{photographedPatient}}
		old.Body = fmt.Appendf(nil, `{"jpeg":%q}`, base64.StdEncoding.EncodeToString(image))
		must(s.server.Import(old, 0))
		s.write(5)
		s.run(time.Second)
	}
	s.writePages(1)
	s.settle()
	signed, _ := s.server.Checkpoint()
	if read, err := checkpoint.Parse(signed.Text()); err != nil || read.ByDigest == nil || s.server.Status().Pictures.Held != pictures {
		t.Fatalf("%v in\n%s", err, signed.Text())
	}

	s.rebuildFrom(s.phones[:5]...)
	for _, p := range s.phones[5:] {
		check(t, s.server.WriteOffPhone(p.Status().Self.Name, true))
	}
	s.run(10 * time.Second)
	got := s.server.Status()
	if got.State != server.Whole || got.Missing != 0 || got.Pictures.Missing != pictures || !got.Checkpoint.Matches {
		t.Errorf("%s, lacking %d records and %+v, and the checkpoint is %+v", got.State, got.Missing, got.Pictures, got.Checkpoint)
	}
	if chart := must(s.server.Chart(photographedPatient)()); chart.Standing.Unsettled() || chart.Standing.Missing != pictures {
		t.Errorf("the chart is %s, and lacks %d", chart.Standing.State, chart.Standing.Missing)
	}
}
