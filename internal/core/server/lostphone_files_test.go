package server_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store/diskstore"
)

// readFolder is all that a thief could get from a phone's files: their bytes, and every run in them decoded, whether
// it is live or deleted. It finds records by the salt that starts each, as package diskstore's doc says.
func readFolder(dir string) (found []byte) {
	const saltBytes, lengthAt, keyLengthAt, headerBytes = 8, 16, 21, 22
	for _, path := range must(filepath.Glob(filepath.Join(dir, "*.v1"))) {
		data, err := os.ReadFile(path)
		if err != nil || len(data) < headerBytes {
			continue // it has just been compacted, or begun
		}
		found = append(found, data...)
		for _, rest := range bytes.Split(data, data[:saltBytes])[1:] {
			record := slices.Concat(data[:saltBytes], rest)
			if len(record) < headerBytes {
				continue
			}
			value := record[min(len(record), headerBytes+int(record[keyLengthAt])):]
			var r run.Run
			if len(value) == 0 || len(value) != int(binary.LittleEndian.Uint32(record[lengthAt:])) || pack.DecodeStored(value[1:], &r) != nil {
				continue
			}
			entries, _ := r.Open()
			for _, e := range entries {
				found = fmt.Appendf(found, "decoded %v %s\n", e.Entities, e.Body)
			}
		}
	}
	return found
}

func TestALostPhoneTellsNothingOfAPatientWhoLeftTwoDaysAgo(t *testing.T) {
	s := sharingSite(t, 7, 0)
	dir := t.TempDir()
	disk := must(diskstore.Open(dir, diskstore.Options{Budget: phone.DefaultBudget}))
	defer disk.Close()
	if err := phone.Create(disk, must(s.server.Invite("lost", "0", false)), s.random); err != nil {
		t.Fatal(err)
	}
	lost := must(phone.Open(disk, phone.Config{Random: s.random}))
	s.phones = append(s.phones, lost)
	s.connect(lost)
	s.run(time.Second)
	admit := func(by *phone.Phone, key, name string) {
		patient := []event.Entity{{Type: "patient", Key: key}}
		must(by.Write(s.now, event.Write{Entities: patient, Kind: "note", Body: fmt.Appendf(nil, `{"name":%q}`, name)}))
		s.writePages(2)
	}
	// The store clears its files in the background, so what is expected may take a moment to be so.
	expect := func(want bool, secrets ...string) {
		t.Helper()
		if err := disk.Sync(); err != nil {
			t.Fatal(err)
		}
		for _, secret := range secrets {
			for began := time.Now(); bytes.Contains(readFolder(dir), []byte(secret)) != want; time.Sleep(10 * time.Millisecond) {
				if time.Since(began) > 20*time.Second {
					t.Fatalf("%q is in the phone's files: %v", secret, !want)
				}
			}
		}
	}

	admit(lost, "P-own", "Amina Yusuf")
	admit(s.phones[0], "P-other", "Bruno Okello")
	old := []string{"Amina Yusuf", "Bruno Okello", "P-own", "P-other"}
	expect(true, old...)
	for range 4 {
		s.pass(12 * time.Hour)
		s.writePages(1)
		expect(true)
	}
	admit(s.phones[0], "P-planted", "Chen Wei")
	expect(true, "Chen Wei", "P-planted")
	expect(false, old...)
	if lost.Shares().Holdings().Spans().Len() < 10*sharesPage {
		t.Fatalf("the phone has shares of only %v", lost.Shares().Holdings().Spans())
	}
}
