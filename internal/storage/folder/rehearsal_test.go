package folder

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"lifeboat/internal/storage/store/storetest"
)

func TestARehearsalLeavesNothingReadable(t *testing.T) {
	s, _ := serverWithNote(t)
	defer s.Close()
	scratch := must(s.OpenScratch())
	defer scratch.Close()
	scratch.Store.Put("note", note)
	storetest.Must(t, scratch.Store.Sync())
	storetest.Want(t, scratch.Store, "note", note)
	storetest.Must(t, s.SaveRehearsals(string(note)))
	if found := filesWith(s.Dir, note); found != nil {
		t.Errorf("the note is readable in %v", found)
	}
}

func TestUnencryptedResultsOfRehearsalsAreKeptAndEncrypted(t *testing.T) {
	s, _ := serverWithNote(t)
	defer s.Close()
	storetest.Must(t, os.WriteFile(filepath.Join(s.Dir, rehearsalsFile), []byte(strconv.Quote(string(note))), 0o600))
	for range 2 {
		var kept string
		s.LoadRehearsals(&kept)
		if found := filesWith(s.Dir, note); kept != string(note) || found != nil {
			t.Errorf("it gave %q, which is readable in %v", kept, found)
		}
	}
}
