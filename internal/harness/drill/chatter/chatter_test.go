package chatter_test

import (
	"slices"
	"testing"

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
	link := meter.Watch(&echo{}, chatter.ToServer, chatter.FromServer)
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
