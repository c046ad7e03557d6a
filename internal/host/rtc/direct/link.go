package direct

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/transport"
)

// MaxChunk is the most that is sent in one message of a data channel. Every browser takes that much.
const MaxChunk = 16 << 10

const lengthBytes = 4

// ErrTooLong is what Read returns if the peer announces a message that the protocol does not allow.
var ErrTooLong = errors.New("the message is too long")

// A link treats a data channel as a stream of bytes, in which each message follows its length. So a long message spans
// several chunks, and short ones share a packet.
type link struct {
	io.WriteCloser
	chunks  *bufio.Reader
	binding []byte
}

// NewLink carries messages over a reliable, ordered data channel. The channel's Read is always given room for a whole
// chunk. Its Close must be as [transport.Link] describes.
func NewLink(channel io.ReadWriteCloser, binding []byte) transport.Link {
	return &link{WriteCloser: channel, chunks: bufio.NewReaderSize(channel, MaxChunk), binding: binding}
}

func (l *link) Binding() []byte { return l.binding }

func (l *link) Read() ([]byte, error) {
	var header [lengthBytes]byte
	if _, err := io.ReadFull(l.chunks, header[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(header[:])
	if length > wire.MaxMessage {
		return nil, ErrTooLong
	}
	var message bytes.Buffer // it grows only as the bytes arrive, so a false length costs no memory
	if _, err := io.CopyN(&message, l.chunks, int64(length)); err != nil {
		return nil, err
	}
	return message.Bytes(), nil
}

func (l *link) Write(messages ...[]byte) error {
	var stream []byte
	for _, message := range messages {
		stream = binary.BigEndian.AppendUint32(stream, uint32(len(message)))
		stream = append(stream, message...)
	}
	for chunk := range slices.Chunk(stream, MaxChunk) {
		if _, err := l.WriteCloser.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}
