package chatter

import (
	"cmp"
	"fmt"
	"strings"
	"sync"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/transport"
)

// A Message is one that has crossed a link.
type Message struct {
	Kind string
	Data []byte
	Ends bool // it is whole, or the last chunk of a transfer
}

// Tap tells of each message that is written to a link, and of each that is read from it.
func Tap(link transport.Link, written, read func(Message)) transport.Link {
	return &tapped{Link: link, written: written, read: read}
}

type tapped struct {
	transport.Link
	written, read func(Message)
	out, in       flow
}

// A flow is one direction of a link.
type flow struct {
	mu        sync.Mutex
	transfers map[uint32]string // the kind of message that each unfinished one carries
}

func (t *tapped) Write(messages ...[]byte) error {
	for _, message := range messages {
		t.written(t.out.describe(message))
	}
	return t.Link.Write(messages...)
}

func (t *tapped) Read() ([]byte, error) {
	message, err := t.Link.Read()
	if err == nil {
		t.read(t.in.describe(message))
	}
	return message, err
}

var chunkKind = wire.Encode(&wire.Chunk{})[0]

// describe names a chunk for the message that it is part of, unless that was begun on another link.
func (f *flow) describe(message []byte) Message {
	whole := Message{Kind: nameOf(message), Data: message, Ends: true}
	if len(message) == 0 || message[0] != chunkKind {
		return whole
	}
	decoded, _ := wire.Decode(message)
	chunk, ok := decoded.(*wire.Chunk)
	if !ok {
		return whole
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.transfers == nil {
		f.transfers = map[uint32]string{}
	}
	if chunk.From == 0 && len(chunk.Data) > 0 {
		f.transfers[chunk.Transfer] = "Chunk of " + nameOf(chunk.Data)
	}
	kind := cmp.Or(f.transfers[chunk.Transfer], "Chunk")
	ends := chunk.From+len(chunk.Data) >= chunk.Size
	if ends {
		delete(f.transfers, chunk.Transfer)
	}
	return Message{Kind: kind, Data: message, Ends: ends}
}

func nameOf(message []byte) string {
	if len(message) == 0 {
		return "(empty)"
	}
	return names[message[0]]
}

var names = func() (names [256]string) {
	for kind := range names {
		names[kind] = fmt.Sprintf("(kind %d)", kind)
		if blank := wire.Blank(byte(kind)); blank != nil {
			names[kind] = strings.TrimPrefix(fmt.Sprintf("%T", blank), "*wire.")
		}
	}
	return names
}()
