package directory

import (
	"testing"

	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

func TestASectionOfRelease080HasOnlyEssentialsAndNoShortlist(t *testing.T) {
	chart := event.Entity{Type: "patient", Key: "P-1"}
	old := packedSnapshot{Covers: event.Spans{{Term: 1, From: 1, To: 9}}, Ends: []int64{0}, Charts: pack.Deflate(pack.Encode([]event.Entity{chart}))}
	s, err := openSnapshot(Part{Data: pack.Encode(old)})
	if err != nil {
		t.Fatal(err)
	}
	if _, has := s.Charts[chart]; !has || s.Carried[chart].Depth != census.Essentials || s.Shortlist != nil {
		t.Errorf("it is read as %+v", s)
	}
}
