package share

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// A proof's signature says whether a whole share is right. Its checksums say which symbols of a damaged one still are.
// They are not signed, and prove nothing: the block that they lead to is checked like any other.

// ChecksumBytes is what each symbol adds to its share's proof.
const ChecksumBytes = 2

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// appendChecksum adds the low 16 bits of CRC-32C(phone(4) ‖ number(2) ‖ symbol).
func appendChecksum(to []byte, s symbol) []byte {
	name := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(nil, uint32(s.phone)), uint16(s.number))
	return binary.BigEndian.AppendUint16(to, uint16(crc32.Update(crc32.Checksum(name, castagnoli), castagnoli, s.data)))
}

func (s *Share) checksums(phone event.PhoneID) (sums []byte) {
	for _, symbol := range symbolsIn([]Held{{Phone: phone, Share: *s}}) {
		sums = appendChecksum(sums, symbol)
	}
	return sums
}

// WithChecksums is for a share that has none, and has just been proved. They are not signed, so its phone can add them.
func (s Share) WithChecksums(phone event.PhoneID) Share {
	proof := *s.Proof
	proof.Checksums = s.checksums(phone)
	s.Proof = &proof
	return s
}

// damaged names the doubted symbols that differ from their checksums. A share of release 0.6.0 or earlier has none.
func (g Gathering) damaged() map[name]bool {
	damaged := map[name]bool{}
	for _, h := range g.Doubted {
		if h.Share.Proof == nil || len(h.Share.Proof.Checksums) != h.Share.Count()*ChecksumBytes {
			continue
		}
		for i, s := range symbolsIn([]Held{h}) {
			if !bytes.HasPrefix(h.Share.Proof.Checksums[i*ChecksumBytes:], appendChecksum(nil, s)) && i >= countOf(g.Proved, h.Phone) {
				damaged[s.name] = true
			}
		}
	}
	return damaged
}

// decodeUndamaged tries all the symbols but those that fail their checksums, if any do. One wrong symbol in 65,536
// passes, and the others then give it away.
func (g Gathering) decodeUndamaged() (run.Run, error) {
	damaged := g.damaged()
	if len(damaged) == 0 {
		return run.Run{}, ErrTooFew
	}
	symbols, of := g.candidates(mostDoubted + len(damaged))
	symbols = slices.DeleteFunc(symbols, func(s symbol) bool { return damaged[s.name] })
	if r, err := decodeSymbols(of.Block, of.Width, symbols); err == nil {
		return r, nil
	}
	return g.locateAmong(symbols[:min(len(symbols), K+mostDoubted)], of)
}
