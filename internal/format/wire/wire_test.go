package wire_test

import (
	"bytes"
	"testing"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

func dose() event.Event {
	return event.Event{
		ID: event.ID{Phone: 1, Boot: 2, Counter: 3}, Kind: "drug_dose",
		Entities: []event.Entity{{Type: "patient", Key: "P-104"}}, Body: []byte(`{"dose":"20 mg"}`),
	}
}

func TestChunksOfAnySizeReassemble(t *testing.T) {
	want := wire.Encode(&wire.Refusal{Reason: string(bytes.Repeat([]byte("long "), 2000))})
	for _, size := range []int{1, 7, 2048, 4097, len(want), 2 * wire.MaxMessage} {
		var (
			assembly wire.Assembly
			got      wire.Message
			err      error
		)
		for assembly.Len() < len(want) {
			for _, c := range wire.Chunks(wire.Read{From: assembly.Len(), Bytes: size}, want) {
				if got, err = assembly.Add(c); err != nil {
					t.Fatal(err)
				}
			}
		}
		if got == nil || !bytes.Equal(wire.Encode(got), want) {
			t.Fatalf("reads of %d gave another message", size)
		}
	}
}

func TestChunksThatDoNotFitAreRefused(t *testing.T) {
	one := []byte{1}
	for name, chunks := range map[string][]*wire.Chunk{
		"empty":     {{Size: 1}},
		"negative":  {{Size: -1, Data: one}},
		"too large": {{Size: wire.MaxTransfer + 1, Data: one}},
		"endless":   {{Size: 5, Data: one}, {From: 1, Size: 6, Data: one}},
		"repeated":  {{Size: 5, Data: one}, {Size: 5, Data: one}},
	} {
		var (
			assembly wire.Assembly
			err      error
		)
		for _, c := range chunks {
			_, err = assembly.Add(c)
		}
		if err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestJoinLinkIsReadWholeOrNotAtAll(t *testing.T) {
	want := wire.Invitation{URL: "https://10.0.0.2:7443", Site: trust.Key{1, 2}, Token: wire.Token{3}}
	link := want.Link()
	if got, err := wire.ParseInvitation(" " + link + "\r\n"); err != nil || got != want {
		t.Fatalf("got %v, %v", got, err)
	}
	for n := range link {
		if _, err := wire.ParseInvitation(link[:n]); err == nil {
			t.Errorf("accepted %q", link[:n])
		}
	}
}

// No bytes make a decoder panic, and what is accepted encodes to bytes that read back the same.
func FuzzDecode(f *testing.F) {
	chart := &wire.Chart{}
	chart.Pack([]event.Entry{{Event: dose(), Counts: []uint32{1}}})
	spans := event.Spans{{Term: event.NewTerm(1, 8), From: 2, To: 5}}
	for _, m := range []wire.Message{
		&wire.Hello{Version: wire.Version}, &wire.Proof{Boots: []uint64{1}, Roster: spans, Join: &wire.Join{}},
		&wire.Report{Inventory: &wire.Inventory{Duty: spans}, Sync: true}, &wire.Runs{Runs: []run.Run{{}}, Receipt: spans},
		&wire.Ask{Spans: spans}, &wire.Chunk{Data: wire.Encode(&wire.Ping{})}, wire.NewSubmit([]event.Event{dose()}, codec.Best), chart,
	} {
		f.Add(wire.Encode(m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := wire.Decode(data)
		if err != nil {
			return
		}
		switch m := m.(type) {
		case *wire.Submit:
			_, _ = m.Events()
		case *wire.Chart:
			_, _ = m.Entries()
		case *wire.Chunk:
			_, _ = new(wire.Assembly).Add(m)
		}
		encoded := wire.Encode(m)
		if back, err := wire.Decode(encoded); err != nil || !bytes.Equal(wire.Encode(back), encoded) {
			t.Fatalf("%+v came back as %+v, %v", m, back, err)
		}
	})
}
