package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// A wayBack gets records out of a scene in which nothing runs.
type wayBack struct {
	take          func(*scene) (read func() string)
	gives         []string
	lacksPictures []string // of those records; its phones are too few to have them
	hasAllTheDays bool     // it has every phone that was awake, and so gives whatever was safe
	hasNoPhone    bool     // and so no snapshot
}

var everyRecord = []string{savedByAll, savedAtNight, copiedOnly, underReview}

var waysBack = map[string]wayBack{
	"all phones": {gives: everyRecord, hasAllTheDays: true, take: func(s *scene) func() string {
		return s.readerOf(s.rebuildFrom(everyPhone...))
	}},
	"two phones and a write-off": {gives: []string{savedByAll, savedAtNight}, lacksPictures: []string{savedAtNight}, take: func(s *scene) func() string {
		s.back = s.rebuildFrom("bea", "noor")
		return s.back.everythingAfterAWriteOff
	}},
	"holders alone": {gives: []string{savedByAll}, take: func(s *scene) func() string {
		return s.readerOf(s.rebuildFrom(holderPhones...))
	}},
	"the stick": {gives: []string{savedByAll, underReview}, hasNoPhone: true, take: func(s *scene) func() string {
		s.back = s.blank("third", s.server.address(), "--copy", s.path("stick"))
		return s.back.everything
	}},
	"a standby": {gives: everyRecord, hasAllTheDays: true, take: func(s *scene) func() string {
		if s.standby == "" {
			s.t.Skip("a change of kit revokes every standby, since the old kit's thief could have made it; it holds no record")
		}
		s.switchOnPhones(everyPhone...)
		return s.readerOf(s.switchOn(s.standby))
	}},
	"handover files": {gives: everyRecord, hasAllTheDays: true, take: func(s *scene) func() string {
		third := s.rebuildFrom()
		for _, name := range s.unerased(everyPhone) {
			run(s.t, "receive", "--data", third.dir, "--kit", s.kit, s.handOver(name))
		}
		return s.readerOf(third)
	}},
	"a rescue": {gives: everyRecord, hasAllTheDays: true, take: func(s *scene) func() string {
		args := []string{"phone", "export", "--partial"}
		if s.gap {
			args = append(args, "--kit", s.kit) // nothing else opens a snapshot
		}
		for _, name := range s.unerased(everyPhone) {
			args = append(args, s.path(name))
		}
		s.back = s.importedAnew(run(s.t, args...))
		return s.back.everything
	}},
	"an archive": {gives: []string{savedByAll}, hasAllTheDays: true, hasNoPhone: true, take: func(s *scene) func() string {
		archive := run(s.t, "export", "--partial", "--format", "archive", "--data", s.path("second"), "--kit", s.kit)
		return func() string { return withoutSecondStamps(archive) }
	}},
}

// withoutSecondStamps is an archive's history. It lists every stamp by position, and an event counts at its first.
func withoutSecondStamps(archive string) string {
	var history strings.Builder
	listed := map[string]bool{}
	for line := range strings.Lines(archive) {
		if id := gjson.Get(line, "id").Str; id == "" || !listed[id] {
			listed[id] = true
			history.WriteString(line)
		}
	}
	return history.String()
}

// unerased leaves out a phone that the power cut caught at the end of erasing itself, too. It has only its keys left.
func (s *scene) unerased(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		files, _ := os.ReadDir(filepath.Join(s.path(name), "phone")) // an erased one has no such folder
		return !slices.ContainsFunc(files, func(f os.DirEntry) bool { return !strings.HasPrefix(f.Name(), "key-") })
	})
}

func (s *scene) rebuildFrom(names ...string) *server {
	defer s.switchOnPhones(names...)
	return s.blank("third", s.server.address())
}

func (s *scene) rescue(name string) string {
	records, _, _ := try("phone", "export", "--partial", "--kit", s.newestKit(), s.path(name))
	return records
}

func (s *scene) importedAnew(records string) *server {
	site, fresh := newSite(s.t)
	site.enrol(fresh, "x", "y", "z")
	run(s.t, "import", "--data", fresh.dir, site.save("records.jsonl", records))
	return fresh
}

// everything is the history and what is held for review, as far as the server gives them just now.
func (s *server) everything() string {
	held, _, _ := try("review", "list", "--data", s.dir)
	history, _, _ := try("export", "--partial", "--data", s.dir)
	return held + history
}

func (s *server) everythingAfterAWriteOff() string {
	status, _, _ := try("status", "--json", "--data", s.dir) // each of these is refused until the server is ready for it
	for _, name := range gjson.Get(status, "unheard").Array() {
		_, _, _ = try("write-off", "phone", "--data", s.dir, name.String())
	}
	_, _, _ = try("write-off", "gap", "--data", s.dir, "all")
	return s.everything()
}

func (s *scene) readerOf(at *server) func() string {
	if s.back = at; s.gap {
		return at.everythingAfterAWriteOff
	}
	return at.everything
}
