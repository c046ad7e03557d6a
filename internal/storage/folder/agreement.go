package folder

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/durable"
)

// agreementFile has a new kit's code, from when it is typed until the phone has stored its agreement. The phone may be
// running, and then no other process can write to its store.
const agreementFile = "agreement"

// LeaveAgreement gives a phone the code of a new kit.
func LeaveAgreement(dir string, code trust.KitCode) error {
	path := filepath.Join(dir, agreementFile)
	return cmp.Or(durable.WriteFile(path, []byte(code.String())), durable.HandOver(path))
}

// TakeAgreement calls agree with any code that was left. If that succeeds, it deletes the code.
func TakeAgreement(dir string, agree func(trust.KitCode) error) error {
	path := filepath.Join(dir, agreementFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	code, errCode := trust.ParseKitCode(string(text))
	if err := cmp.Or(err, errCode); err != nil {
		return err
	}
	if err := agree(code); err != nil {
		return err
	}
	return os.Remove(path)
}
