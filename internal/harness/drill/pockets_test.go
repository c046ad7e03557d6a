package drill

import (
	"testing"

	"lifeboat/internal/harness/drill/stage"
)

func TestOnlyPhonesThatLayInAPocketThroughoutAreMeasured(t *testing.T) {
	w := window{
		from: 100, to: 500,
		pocketsBefore: []stage.PocketReading{{Slept: 10, Bytes: 1000}, {}, {}},
		pocketsAfter:  []stage.PocketReading{{Slept: 310, Bytes: 1400}, {Bytes: 1200}, {Slept: 399, Disturbed: 101}},
	}
	want := Pockets{Phones: 2, OverS: 400, AwakeShare: 0.625, MostAwakeShare: 1, BytesPerDay: 2 * secondsPerDay}
	if got := w.pockets(); got == nil || *got != want {
		t.Errorf("got %+v, want %+v: a phone that never slept counts too", got, want)
	}
}
