package diskstore

import (
	"bytes"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func rememberFirst(key string, _ int) bool { return key == "key 0000" || key == "late" }

func TestARememberedRecordOutlivesItsPartOfTheLogThoughNobodyReadsIt(t *testing.T) {
	for name, harm := range map[string]func(*testing.T, string){
		"flipped": func(t *testing.T, path string) { spoil(t, path, flip(50)) },
		"zeroed":  func(t *testing.T, path string) { spoil(t, path, func(b []byte) []byte { return make([]byte, len(b)) }) },
		"emptied": func(t *testing.T, path string) { must(t, os.Truncate(path, 0)) },
		"deleted": func(t *testing.T, path string) { must(t, os.Remove(path)) },
		"unread":  func(t *testing.T, path string) { unreadable(t, path) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dir, paths := filled(t, 10, Options{})
				s := open(t, dir, Options{Remember: rememberFirst})
				s.Put("late", value(1))
				s.Put("late", value(2))
				must(t, s.Sync())
				time.Sleep(time.Minute)
				if len(s.Damage()) > 0 || s.ReadFault() != nil {
					t.Fatal("a sound store reports", s.Damage(), s.ReadFault())
				}
				harm(t, paths[0])
				time.Sleep(time.Minute)
				if len(s.Damage()) == 0 && s.ReadFault() == nil {
					t.Error("nothing is reported")
				}
				must(t, s.CutPower())
				must(t, os.RemoveAll(paths[0]))
				s = open(t, dir, Options{})
				for key, want := range map[string][]byte{"key 0000": value(0), "late": value(2)} {
					if got, err := s.Get(key); !bytes.Equal(got, want) {
						t.Errorf("%s is %v: %v", key, got, err)
					}
				}
			})
		})
	}
}
