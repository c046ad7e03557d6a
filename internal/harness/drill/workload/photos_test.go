package workload

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"testing"
)

func TestPhotosAreIncompressibleAndLeaveTheOtherWritesAlone(t *testing.T) {
	p := ridgeback(2000)
	p.WritesPerS = 0
	plain := collect(t, Generate(p))
	p.Photos = Photos{PerDay: 40, KB: 20}
	var packed bytes.Buffer
	packer, _ := flate.NewWriter(&packed, flate.BestCompression)
	photos, others, last := 0, 0, plain[0].T-86400
	for i, e := range collect(t, Generate(p)) {
		if e.Line != i+1 || e.T < last || !json.Valid(e.Text) {
			t.Fatalf("line %d is numbered %d, out of order, or no JSON", i+1, e.Line)
		}
		last = e.T
		if e.Write.Kind == KindPhoto {
			photos++
			_, _ = packer.Write(e.Write.Body)
			continue
		}
		if !bytes.Equal(e.Text, plain[others].Text) {
			t.Fatalf("photos changed a write to %s", e.Text)
		}
		others++
	}
	packer.Close()
	if others != len(plain) || photos < 90 || photos > 150 || packed.Len() < photos*20_000 {
		t.Errorf("%d other writes of %d, and %d photos in three days that pack into %d bytes", others, len(plain), photos, packed.Len())
	}
}
