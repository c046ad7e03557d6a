package silence

import (
	"testing"

	"lifeboat/internal/model/pack"
)

func TestOpenedNamesItsChartsOrAllOfThem(t *testing.T) {
	var charts []uint32
	for n := range uint32(2 * MostOpened) {
		var got Opened
		if err := pack.Decode(pack.Encode(OpenedOf(charts...)), &got); err != nil {
			t.Fatal(err)
		}
		for _, chart := range charts {
			if !got.Has(chart) {
				t.Fatalf("of %d charts, %x is left out", n, chart)
			}
		}
		if got.Has(1) != (n >= MostOpened) {
			t.Fatalf("with %d charts, another is among them: %v", n, got.Has(1))
		}
		charts = append(charts, ^n)
	}
}

func TestAMalformedListIsRefused(t *testing.T) {
	for _, size := range []int{1, (MostOpened + 1) * chartBytes} {
		if pack.Decode(pack.Encode(make([]byte, size)), new(Opened)) == nil {
			t.Errorf("%d bytes are taken", size)
		}
	}
}
