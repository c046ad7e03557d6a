package ledger

import (
	"encoding/binary"

	"lifeboat/internal/pack"
	"lifeboat/internal/store"
)

// CheckSheet checks every byte of one file from a ledger's shelf.
func CheckSheet(file []byte) error {
	end := len(file) - 4
	if end < 0 || int64(binary.BigEndian.Uint32(file[end:])) > int64(end) {
		return store.ErrDamaged
	}
	groups := file[:end-int(binary.BigEndian.Uint32(file[end:]))]
	data, err := checkSum(file[len(groups):end])
	var s summary
	if err != nil || pack.Decode(data, &s) != nil {
		return store.ErrDamaged
	}
	var start uint32
	for _, end := range s.Ends {
		if end < start || int(end) > len(groups) {
			return store.ErrDamaged
		}
		if _, err := checkSum(groups[start:end]); err != nil {
			return err
		}
		start = end
	}
	return nil
}
