package wire

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/silence"
)

func TestARepetitiveRosterCrossesSmall(t *testing.T) {
	record := []byte("a retirement, which lists every term so far")
	sent := &Roster{Pieces: []roster.Piece{{Term: 1, Records: slices.Repeat([][]byte{record}, 1000)}}}
	data := Encode(sent)
	if got, err := Decode(data); err != nil || !reflect.DeepEqual(got, sent) || len(data) > 1000 {
		t.Errorf("it took %d bytes, and came back changed or with the error %v", len(data), err)
	}
}

func TestDeflatingDoesNotGetRoundTheLimitOnAMessage(t *testing.T) {
	huge := &Roster{Pieces: []roster.Piece{{Records: [][]byte{bytes.Repeat([]byte{1}, MaxMessage)}}}}
	data := append([]byte{huge.kind(), deflatedMark}, pack.Deflate(pack.Encode(huge))...)
	if _, err := Decode(data); err == nil {
		t.Error("it was taken")
	}
}

func TestAChartsOrderCrossesSmall(t *testing.T) {
	sent := &Chart{}
	for n := range uint32(200) {
		sent.Order = append(sent.Order, event.Position{Term: event.NewTerm(1<<30, 7), Seq: 70_000 - 97*n})
	}
	data := Encode(sent)
	if got, err := Decode(data); err != nil || !slices.Equal(got.(*Chart).Order, sent.Order) || len(data) > 5*len(sent.Order) {
		t.Errorf("it took %d bytes, and came back changed or with the error %v", len(data), err)
	}
}

func TestAListsSilencesCrossSmall(t *testing.T) {
	const now = 1_800_000_000_000
	sent := &List{}
	for n := range int64(100) {
		sent.Silences = append(sent.Silences, silence.Silence{
			Phone: event.PhoneID(n * 40_503_019), Name: fmt.Sprint("nurse-", n), Ward: fmt.Sprint("ward-", n%6), Heard: now - 97*n, Knew: now - 97*n, Until: now,
		})
	}
	data := Encode(sent)
	if got, err := Decode(data); err != nil || !slices.Equal(got.(*List).Silences, sent.Silences) || len(data) > 20*len(sent.Silences) {
		t.Errorf("it took %d bytes, and came back changed or with the error %v", len(data), err)
	}
}
