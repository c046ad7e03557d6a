package chatter_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/drill/chatter"
	"lifeboat/internal/host/transport"
)

// An echo gives back the last message that it was sent.
type echo struct {
	transport.Link
	last []byte
}

func (e *echo) Write(messages ...[]byte) error {
	e.last = messages[len(messages)-1]
	return nil
}

func (e *echo) Read() ([]byte, error) { return e.last, nil }

func TestChunksAreCountedAsTheMessageThatTheyCarry(t *testing.T) {
	var meter chatter.Meter
	link := meter.Watch(&echo{}, chatter.ToServer, chatter.FromServer, &bill{})
	ping, runs := wire.Encode(&wire.Ping{}), wire.Encode(&wire.Runs{})
	first := wire.Encode(&wire.Chunk{Transfer: 7, Size: len(runs), Data: runs[:1]})
	rest := wire.Encode(&wire.Chunk{Transfer: 7, From: 1, Size: len(runs), Data: runs[1:]})
	_ = link.Write(ping)
	before := meter.Since(nil)
	_ = link.Write(first, rest, ping)
	_, _ = link.Read()

	want := chatter.Table{
		{Way: chatter.ToServer, Kind: "Chunk of Runs", Messages: 2, Bytes: int64(len(first) + len(rest))},
		{Way: chatter.FromServer, Kind: "Ping", Messages: 1, Bytes: int64(len(ping))},
		{Way: chatter.ToServer, Kind: "Ping", Messages: 1, Bytes: int64(len(ping))},
	}
	if got := meter.Since(before); !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

type bill struct{ sent, received time.Duration }

func (b *bill) Sent() time.Duration     { return b.sent }
func (b *bill) Received() time.Duration { return b.received }

func TestEachMessageIsChargedTheAirThatItCrossedIn(t *testing.T) {
	var meter chatter.Meter
	air := &bill{sent: time.Second, received: 2 * time.Second}
	link := meter.Watch(&echo{}, chatter.ToServer, chatter.FromServer, air)
	_ = link.Write([]byte{wire.Encode(&wire.Ping{})[0]}, []byte{wire.Encode(&wire.Runs{})[0]})
	air.sent += 8 * time.Second
	air.received += 16 * time.Second
	_, _ = link.Read()
	_ = link.Write(wire.Encode(&wire.Ack{}))
	air.sent += 32 * time.Second
	air.received += 64 * time.Second
	meter.Since(nil) // the Ack has crossed back, and has not been read
	_, _ = link.Read()

	got := map[string]float64{}
	for _, row := range meter.Since(nil) {
		got[row.Kind+" "+string(row.Way)] = row.AirS
	}
	want := map[string]float64{
		"(link) to_server": 1, "(link) from_server": 2, "Ping to_server": 4, "Runs to_server": 4, "Runs from_server": 16,
		"Ack to_server": 32, "Ack from_server": 64,
	}
	if !maps.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}
