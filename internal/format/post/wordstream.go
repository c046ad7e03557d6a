package post

import (
	"bytes"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

const (
	// A link remembers the words of so many phones. Any other's go whole.
	phonesRemembered = 512
	// So many bytes cover one Listed, and so occur only once in a word.
	anchorBytes = 24
)

// A WordStream is the words on one direction of one link. A word lists mostly what its phone's last one did, and a ward's
// words together overflow a Stream's window. So each is sent without the part that it repeats. Both ends must see every
// word, in order.
type WordStream struct{ last map[event.PhoneID]SignedWord }

// A shortWord is Head, then the bytes of the last word from From up to To, then Tail.
type shortWord struct {
	_        struct{} `cbor:",toarray"`
	Head     []byte
	From, To uint16
	Tail     []byte
}

// Shorten gives what to send in place of a word, which may be empty.
func (s *WordStream) Shorten(phone event.PhoneID, word SignedWord) []byte {
	if len(word) == 0 {
		return nil
	}
	short := without(word, s.last[phone])
	s.remember(phone, word)
	return pack.Encode(short)
}

// Restore undoes Shorten. It does not check the word.
func (s *WordStream) Restore(phone event.PhoneID, sent []byte) (SignedWord, error) {
	if len(sent) == 0 {
		return nil, nil
	}
	var short shortWord
	last := s.last[phone]
	if pack.Decode(sent, &short) != nil || short.From > short.To || int(short.To) > len(last) {
		return nil, ErrMalformed
	}
	word := slices.Concat(short.Head, []byte(last[short.From:short.To]), short.Tail)
	s.remember(phone, word)
	return word, nil
}

func (s *WordStream) remember(phone event.PhoneID, word SignedWord) {
	if s.last == nil {
		s.last = map[event.PhoneID]SignedWord{}
	}
	if _, known := s.last[phone]; len(word) <= MaxWordBytes && (known || len(s.last) < phonesRemembered) {
		s.last[phone] = word
	}
}

// without leaves out of a word the run of bytes around the middle of the last one. A list changes only at its ends.
func without(word, last SignedWord) shortWord {
	from := len(last) / 2
	to := min(from+anchorBytes, len(last))
	head, tail, found := bytes.Cut(word, last[from:to])
	if !found {
		return shortWord{Head: word}
	}
	for from > 0 && len(head) > 0 && head[len(head)-1] == last[from-1] {
		head, from = head[:len(head)-1], from-1
	}
	for to < len(last) && len(tail) > 0 && tail[0] == last[to] {
		tail, to = tail[1:], to+1
	}
	return shortWord{Head: head, From: uint16(from), To: uint16(to), Tail: tail}
}
