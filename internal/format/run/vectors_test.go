package run_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

var updateVectors = flag.Bool("update-vectors", false, "rewrite testdata/vectors.json")

// TestVectors pins the bytes that the docs of packages event, run and wire describe.
func TestVectors(t *testing.T) {
	root, _ := trust.NewSecret(bytes.NewReader(bytes.Repeat([]byte{1}, 32)))
	server, _ := trust.NewServer(root, "site", 0, bytes.NewReader(bytes.Repeat([]byte{2}, 32)))
	term := event.NewTerm(1, 0x9f3a41c0).WithPageSize(8192)
	book := roster.Load(memstore.New(), server.Site)
	if err := book.Append(term, server.Secret, roster.Change{Open: &roster.Opening{Cert: server.Cert, Time: 1_800_000_000}}); err != nil {
		t.Fatal(err)
	}
	patient, unit := event.Entity{Type: "patient", Key: "P-104"}, event.Entity{Type: "blood_unit", Key: "U-7"}
	entries := []event.Entry{{
		Event:    event.Event{ID: event.ID{Phone: 7, Boot: 0xb007, Counter: 1}, Time: 1_800_000_000_250, Kind: "note", Entities: []event.Entity{patient}, Body: []byte(`{"text":"awake"}`)},
		Position: event.Position{Term: term, Seq: 1}, Stamped: 1_800_000_001, Counts: []uint32{1},
	}, {
		Event: event.Event{
			ID: event.ID{Phone: 9, Boot: 0xb008, Counter: 1}, After: event.ID{Phone: 9, Boot: 3, Counter: 40}, Time: 1_800_000_060_000, Kind: "transfusion",
			Entities: []event.Entity{patient, unit}, Seen: event.Seen{All: event.Spans{{Term: term, From: 1, To: 1}}}, Body: []byte(`{"ml":280}`),
		},
		Position: event.Position{Term: term, Seq: 2}, Stamped: 1_800_000_060, Counts: []uint32{2, 1}, Essential: true,
	}}
	page := run.Signer{Term: term, Secret: server.Secret}.Seal(entries, run.Page, codec.Best)
	if err := page.Audit(book); err != nil {
		t.Fatal(err)
	}
	unfolded, err := page.Unfold()
	if err != nil {
		t.Fatal(err)
	}
	slice := unfolded.Cut(func(e event.Entity) bool { return e == unit }, 0)
	first, second := event.Digest(entries[0].Append(nil)), event.Digest(entries[1].Append(nil))
	chain := event.Link(event.Link(event.Hash{}, first), second)
	vectors := map[string]string{}
	for name, value := range map[string][]byte{
		"kit seed": root[:32], "server seed": server.Secret[:32], "site key": server.Site[:],
		"roster piece": pack.Encode(book.Beyond(nil)[0]),
		"entry 1":      entries[0].Append(nil), "entry 1 digest": first[:],
		"entry 2": entries[1].Append(nil), "entry 2 digest": second[:],
		"patient chain": chain[:], "page": pack.Encode(page), "page cut to the unit": pack.Encode(slice),
		"safe message": wire.Encode(&wire.Safe{Positions: event.Spans{{Term: term, From: 1, To: 2}}}),
	} {
		vectors[name] = hex.EncodeToString(value)
	}
	got, _ := json.MarshalIndent(vectors, "", "  ")
	if *updateVectors {
		if err := os.WriteFile("testdata/vectors.json", got, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if want, err := os.ReadFile("testdata/vectors.json"); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the formats have changed (%v):\n%s", err, got)
	}
}

// An opening has since gained a link to the records before it. One that 0.3.0 stored, with none, must still be believed.
func TestARosterPieceOfTheLastReleaseIsRead(t *testing.T) {
	const stored = "841b000000019f3a41cd0081586da101828258208139770ea87d175f56a35466c34c7ecccb8d8a91b4ee37a25df60f5b8fc9b39458408a3cb34eb160" +
		"a33b5de12613a4297902d8224c0f44e36892ebeba5917a0c54dc9940045c13271cb4f5dc1939bbfc27e972bf906c926a0cbe130fbb906e99e00a1a6b" +
		"49d2005840e2a6fdccc6e68bbdbd73734b6bebb3275b81a1b46c97729e73def83e4c4b54617a775e9b778d5cd42f95ab79d63c9e3fd49487d6d97225b3947c74eb39c54009"
	root, _ := trust.NewSecret(bytes.NewReader(bytes.Repeat([]byte{1}, 32)))
	data, _ := hex.DecodeString(stored)
	var piece roster.Piece
	if err := pack.Decode(data, &piece); err != nil {
		t.Fatal(err)
	}
	book := roster.Load(memstore.New(), root.Key())
	err := book.Merge([]roster.Piece{piece})
	if _, opened := book.ServerOf(piece.Term); err != nil || !opened {
		t.Errorf("its term is not open: %v", err)
	}
}
