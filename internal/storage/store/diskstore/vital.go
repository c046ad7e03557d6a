package diskstore

import (
	"hash/crc32"
	"maps"
)

// vital is the newest durable value of each key that Options.Vital picks, unless it has been spilled. The manifest has a copy, so that such a value
// outlives the part of the log that it is in.
type vital map[string][]byte

// The two lengths share two bytes: the top bit of the key's byte is the ninth bit of the value's length.
const (
	longestVitalKey   = 127
	longestVitalValue = 511
)

// appendTo adds the values to the rest of a manifest, with a checksum that continues from that.
func (v vital) appendTo(manifest []byte) []byte {
	if len(v) == 0 {
		return manifest
	}
	manifest = order.AppendUint32(manifest, uint32(v.size()-8))
	for key, value := range v {
		manifest = append(append(append(manifest, byte(len(key)|len(value)>>8<<7), byte(len(value))), key...), value...)
	}
	return order.AppendUint32(manifest, crc32.Checksum(manifest[4:], castagnoli))
}

func (v vital) size() (bytes int64) {
	if len(v) == 0 {
		return 0
	}
	for key, value := range v {
		bytes += int64(2 + len(key) + len(value))
	}
	return 8 + bytes
}

// vitalIn reads the values that start at an offset of a manifest, if there are any and they check.
func vitalIn(manifest []byte, start int64) vital {
	v := vital{}
	for rest := sectionAt(manifest, start, 1); len(rest) >= 2; {
		keyEnd := 2 + int(rest[0]&longestVitalKey)
		end := keyEnd + int(rest[0]>>7)<<8 + int(rest[1])
		if end > len(rest) {
			return nil
		}
		v[string(rest[2:keyEnd])] = rest[keyEnd:end]
		rest = rest[end:]
	}
	return v
}

// noteVital takes a record that has become durable.
func (x *index) noteVital(r record) {
	if x.isVital == nil || !x.isVital(r.key) {
		return
	}
	delete(x.vital, r.key)
	if sum, spilled := x.spilledSums[r.key]; spilled && sum == crc32.Checksum(r.value, castagnoli) {
		return // compaction has only moved it
	}
	if r.kind == kindPut && len(r.key) <= longestVitalKey && len(r.value) <= longestVitalValue {
		x.vital[r.key] = append([]byte(nil), r.value...)
	}
}

// restoreVital puts back those of the spilled values, and of the manifest's newer ones, that the log has lost, or cannot give just now.
func (s *Store) restoreVital(m manifest, values vital) {
	maps.Copy(values, m.vital)
	for key, value := range values {
		at, held := s.index.places[key]
		if held && (at.sum == crc32.Checksum(value, castagnoli) || m.isBefore(at)) {
			continue
		}
		s.Put(key, value)
		s.index.noteVital(record{kindPut, key, value})
	}
}
