package diskstore

import (
	"bytes"
	"hash/crc32"
	"maps"
	"os"
)

// The manifest is written at every sync, so it has room for only a few vital values. Those that Options.Spillable picks
// move on from there, in batches, to a file that only grows. Either way the value is in two files, of which one is the log.
const (
	spillName = "vital"
	// spillAfter is how many bytes of such values the manifest may have.
	spillAfter = 2 << 10
	// Each batch has the form of the manifest's section of vital values, after this many zeros.
	spillLead = 4
)

// spill moves values out of the manifest, if it has enough of them. Where that fails they stay.
func (s *Store) spill() {
	x := &s.index
	if x.spillable == nil || x.vital.size() < spillAfter {
		return
	}
	batch := maps.Clone(x.vital)
	maps.DeleteFunc(batch, func(key string, _ []byte) bool { return !x.spillable(key) })
	data := batch.appendTo(make([]byte, spillLead))
	if len(data) < spillAfter || s.folder.extend(spillName, x.spilled, data) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	x.spilled += int64(len(data))
	x.noteSpilled(batch)
}

// readSpilled reads the file as far as it is sound. Any value that is not found there is spilled again.
func (s *Store) readSpilled() vital {
	x := &s.index
	all := vital{}
	file, _ := os.ReadFile(s.folder.path(spillName))
	for batch := vitalIn(file, spillLead); len(batch) > 0; batch = vitalIn(file, spillLead) {
		maps.Copy(all, batch)
		x.spilled += spillLead + batch.size()
		file = file[spillLead+batch.size():]
	}
	x.noteSpilled(all)
	return all
}

// noteSpilled takes values that the file has out of the manifest, unless the log has newer ones.
func (x *index) noteSpilled(values vital) {
	for key, value := range values {
		x.spilledSums[key] = crc32.Checksum(value, castagnoli)
		if bytes.Equal(x.vital[key], value) {
			delete(x.vital, key)
		}
	}
}
