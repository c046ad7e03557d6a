package wire

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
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
